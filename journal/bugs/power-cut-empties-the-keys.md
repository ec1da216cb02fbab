# A power cut soon after `init` or `enroll` leaves every key empty

**Found by** an independent tester (a model). Fixed.

**How it showed.** `rollcall init` exits with 0 on ext4 with its default options. The power fails before the kernel has written
back, which takes about 30 s. Of the site's 46 files, 43 then have no bytes, among them `root.key`, `agents.key` and
`operator.key`. Only the three logs are whole. `enroll replica` loses its whole folder likewise. With a `sync` after the command, all stays.
If the replicas' folders have been moved to their machines by then, that cluster has lost its authority, which cannot be replaced.

By reading, these sync nothing either: the newcomer's folder of `replicas add` and `replace`, whose number the store has already
taken; `enroll agents`, `gateway` and `client`; `operator.pub` of `enroll signing-key`; and `agent.toml` of a bundle or of
`enroll join`, which does not write an empty one again.

**The promise.** Power cuts cost only time (docs/promises.md), and "never run `init` again" (docs/replicas.md).

**Cause.** `pki.write_private`, `write_credentials`, `Issuer.save`, `config.save` and `layout.init` never sync.

**Fix.** Each folder's keys are synced before its config is written, and then the config and the folders above it. So is the authority.

**Cost.** About ten syncs for each folder. `syncfs` lost, since it waits for every other program's writes.

**Test.** tests/outsider/test_power_cut_after_set_up.py
