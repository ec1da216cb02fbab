# Deleted VMs that stayed `moving`

**Found by** an independent tester (a model), once each in load runs. Both are wrong on the safe side, and `abandon` ends them.

## After passing through a host that was then retired

**How it shows.** A VM migrates to a silent host, by id or with its destination named, and on to a third. The silent host is retired. The VM is `live` on
the third, and `moving` once it is deleted there.

**Cause.** Only the retired host could tell of the first arrival, so that flight stays open.

**Not fixed.** The same reports come if the VM left the retired host for somewhere else, and the third host's was a twin. Ending the flight at `retire` is what
0.1.0 did, and it freed the addresses of running VMs.

**Test.** `test_a_vm_that_passed_through_a_retired_host_and_was_deleted_is_absent` in `tests/ledger/test_moves.py`, expected to fail.
