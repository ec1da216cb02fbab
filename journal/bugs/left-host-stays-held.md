# Neither the queue's command nor the manual's releases a host that the hand-back left

**Fixed** before any release. It cost time, and led the operator to give up the comparison.

**Found by** an independent tester (a model), on real libvirt.

**How it shows.** A host is silent during the hand-back, and answers later.

- The queue offers `rollcall handback`. That exits 0, releases nothing, and says "Run this again when they are back. `rollcall queue` says when."
- With `--backup` and a right database, it is refused as `database-differs`. In standby, every address that no machine shows is a finding, as `unknown`.

`rollcall handback --no-compare` releases it.

**Cause.** Only `--backup`, `--repair` and `--no-compare` release. And `compare` excuses only addresses that read `reserved`, while in standby these read `unknown`.

Every VM that was deleted since the store began was a finding too, even if the database lacked it.

**Fix.** The queue and the command's last line name `--backup`. Outside an incident, `compare` passes what neither a machine nor the database has.
It also passes an unshown address that the store has for the same port, or whose port is on a host that cannot see its addresses.
A database that lacks the latter, or gives either to another port, still fails.

**Tests.** `tests/handback/test_host_left_for_later.py`.
