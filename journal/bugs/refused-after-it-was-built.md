# A reservation is refused after its VM was built and deleted

**Found by** an independent tester (a model).

**How it shows.** A reservation has a chosen request id and VM id. Its VM is built and deleted, and a restore loses all that. The host tells of the deleted VM again, with its ports.
A repeat is then `refused`, with `vm-exists` and "Nothing was created". A `refused` request should never have a VM.

**Cause.** `reservations._has_a_card` looked only at current ports.

**Fix.** Any port that the VM has had counts, as for a provision. The repeat is `created`.

**Test.** `tests/ledger/test_refused_after_it_was_built.py`.
