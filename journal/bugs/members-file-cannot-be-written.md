# A change of members stops the store if replicas cannot write to `credentials`

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** Three real replicas, of which the two followers have `credentials` mounted read-only. They serve, and `doctor`
passes. `rollcall replicas add` then exits with 6, and the followers' logs crash at every restart with `OSError: Read-only file system:
members.new`. There is no quorum. `status` says that the two "cannot be heard", and advises an override with data loss. `doctor` says
"waiting for its store to start". The request cannot be taken back, since the leader has saved it and keeps passing it on.
If all three are read-only, each leader crashes in turn until the command gives up, and then the store goes on unchanged.

**The promise.** Replicas are added "while the store serves". docs/configuration.md allows a `credentials` that cannot be written, as
when it belongs to root or is a mounted secret. The shipped systemd unit does allow writing.

**Cause.** `Storage._record_members` lets any error but a full disk end the log process, and nothing checks the folder at
start, in `doctor`, or before a change. The API and the gateways also hear of new addresses only through files in that folder.

**Fix.** Before each configuration the leader holds a *rehearsal*: every replica that it hears writes, syncs and deletes
`credentials/members.new`. The configuration is issued only if a quorum of its voters could, and nobody failed for another reason than
room. Otherwise a request is refused with the replica and the reason, and a change that is under way waits. A replica whose
real write fails all the same, as one that was away, waits as for a full disk, names the file, and resumes by itself.

The rule of [members](../members.md) is the same: a rehearsal only delays a configuration. Two other ways were not built. A check at
intervals can be stale. And a replica that went on with the configuration in its log alone could never rejoin, so two restarts would stop the store.

**Cost.** Each step takes one more round trip and sync, or 1.5 s if a replica is heard but does not answer. One working replica with a
read-only folder holds up every change until it is mended or stopped. A majority's folders can still fail between the rehearsal and the
write, or hang, and the store then waits for them as for their disks. `doctor` does not try the folder beforehand.

Since [spares](../spares.md#hung-credentials), a folder that fails or hangs holds up only the change and that replica's next rejoin.

**Test.** tests/outsider/test_members_file_cannot_be_written.py, three tests in tests/log/test_members.py, and one step in tests/cli/test_changing_members.py.
