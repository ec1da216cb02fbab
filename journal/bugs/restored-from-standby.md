# After a restore from a standby's copy, a request is refused that has made its VM

**Fixed.** A cold start in standby counts as one in a rebuild does. So in a later rebuild a chosen id may wait for silent hosts.

**Found by** an independent tester (a model).

**How it shows.** A request with a chosen id is `created`. The store is restored from a copy made in standby, and rebuilt, while the host of that VM is silent.
A repeat is `refused` with "Nothing was created", without waiting for that host. Seen under load, on real processes.

**Cause.** `may_hide_grants` is set only if the copy has a generation. The history after a standby's copy may have had one too.

**Test.** `tests/standby/test_restored_from_standby.py` failed without the fix.
