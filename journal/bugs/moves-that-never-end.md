# Deleted VMs that stayed `moving`

**Ended by [holds](../holds.md).** The hold runs out, and the deletion was seen.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), once each in load runs. Both are wrong on the safe side, and `abandon` ends them.

## After passing through a host that was then retired

**How it shows.** A VM migrates to a silent host, by id or with its destination named, and on to a third. The silent host is retired. The VM is `live` on
the third, and `moving` once it is deleted there.

**Cause.** Only the retired host could tell of the first arrival, so that flight stays open.

**Not fixed.** The same reports come if the VM left the retired host for somewhere else, and the third host's was a twin. Ending the flight at `retire` is what
0.1.0 did, and it freed the addresses of running VMs.

**No fix is possible.** The third host's arrival has an id that no departure explains, so it probably came from the retired host. But that does not show
which VM it was: `tests/ledger/test_same_reports.py` plays both stories, and the two logs are equal byte for byte. With ids a twin is promised not to end a flight.

**Test.** `test_a_vm_that_passed_through_a_retired_host_and_was_deleted_is_absent` in `tests/ledger/test_moves.py`, expected to fail.

## After an aborted migration

**How it shows.** A VM migrates once with no id. Another migration of it is aborted, so its copy on that destination vanishes with no cause, as libvirt's
does. When the VM is deleted, it reads `moving`. No fault is needed.

**Cause.** `flights.rival_flights` takes the vanished copy for a twin that may have been the counted arrival, although it was never more than `migrating-in`.

**Fix.** A stay that was seen to begin and ended so is marked `flights.ABORTED`, and left out of the rivals: whatever passed through it came from another stay, which
counts. The mark hangs on `Opened.by_machine`, or a `release` that an older log refused would be accepted on replay.

**Test.** `test_an_aborted_migration_does_not_keep_a_deleted_vm_moving` in `tests/ledger/test_moves.py`.

**Cost.** None.
