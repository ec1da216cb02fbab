# A rack read `complete` on one replica and not on another

**Found by** a new story for the test that compares the ways of judging. It failed in 4 of 100 seeds, with no batch involved.

**How it showed.** A VM is on two hosts, and only one copy has a certain address. Later a switch in another rack reports that address too,
in a row that names no port. The switch's rack then holds something in conflict. A replica that had judged the address before the
switch reported went on calling the rack `complete`. The address itself read `unknown` everywhere.

**Cause.** The kernel lets a record pass unseen if it agrees with the one claim on its address, unless the record's own port is watched.
A record with no port, or a witness with another, never is.

**Fix.** The kernel also asks whether the claim's port is watched.

**Test.** `test_a_later_witness_of_an_address_in_conflict_holds_up_its_rack` in `tests/ledger/test_judging.py`.
