# Neither the queue's command nor the manual's releases a host that the hand-back left

**Open.** It costs time, and leads the operator to give up the comparison.

**Found by** an independent tester (a model), on real libvirt.

**How it shows.** A host is silent during the hand-back, and answers later.

- The queue offers `rollcall handback`. That exits 0, releases nothing, and says "Run this again when they are back. `rollcall queue` says when."
- With `--backup` and a right database, it is refused as `database-differs`. In standby, every address that no machine shows is a finding, as `unknown`.

`rollcall handback --no-compare` releases it.

**Cause.** Only `--backup`, `--repair` and `--no-compare` release. And `compare` excuses only addresses that read `reserved`, while in standby these read `unknown`.

**Tests.** `tests/handback/test_host_left_for_later.py` is expected to fail.
