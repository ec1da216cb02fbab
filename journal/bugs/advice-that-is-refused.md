# Four messages mislead an operator

**Fixed.** They cost a little time.

**Found by** an independent tester (a model), with the runbook on real libvirt and Ceph.

| When | It says | But |
| --- | --- | --- |
| `status` on a healthy standby | "Run `rollcall plan hold`" | That is refused as `not-rebuilt` |
| A reservation with an RBD volume is cancelled | "`rollcall plan leftovers` removes what it leaves" | That has nothing to do. The export lapses by itself within a minute |
| A template's or image's name is misspelt | "See `rollcall queue`" | The queue has nothing on it |
| An export of libvirt hosts is read as a backup | "dropped unfinished work (migrations)", for every hypervisor | Nothing was migrating |

**Fix.** `status` asks for a hold only when one can be drafted. The second and third are reworded. A host's `migrations=overlap` is not counted as work.

**Tests.** `tests/standby/test_advice.py` has the first and the last. The two rewordings have none.

The same run found that [a stopped copy starts at boot](stopped-copy-starts-at-boot.md), which was fixed already.
