# A change of members stops the store if replicas cannot write to `credentials`

Found by an independent tester (a model), whose part was the record through changes of members. Open.

**How it shows.** Three real replicas, of which the two followers have `credentials` mounted read-only. They serve, and `doctor`
passes. `rollcall replicas add` then exits with 6, and the followers' logs crash at every restart with `OSError: Read-only file system:
members.new`. There is no quorum. `status` says that the two "cannot be heard", and advises an override with data loss. `doctor` says
"waiting for its store to start". The request cannot be taken back, since the leader has saved it and keeps passing it on.
If all three are read-only, each leader crashes in turn until the command gives up, and then the store goes on unchanged.

**The promise.** Replicas are added "while the store serves". docs/configuration.md allows a `credentials` that cannot be written, as
when it belongs to root or is a mounted secret. The shipped systemd unit does allow writing.

**Cause.** `Storage._record_members` lets any error but a full disk end the log process, and nothing checks the folder at
start, in `doctor`, or before a change. The API and the gateways also hear of new addresses only through files in that folder.

**Test.** tests/outsider/test_members_file_cannot_be_written.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).
