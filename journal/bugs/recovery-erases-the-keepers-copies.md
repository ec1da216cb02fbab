# A store that recovers a reservation has its keepers erase their copies

**Found by** an independent tester (a model). Fixed before any release.

**How it showed.** The store was restored to before a reservation, and learnt it again from its host. The keepers came back some seconds later and erased their copies.
After a second restore, with that host off and attested, another VM got the address, though no keeper had lost a disk.

**Cause.** A recovered reservation counted as not yet saved. So the rule that no caller waits for silent keepers chose others, from among nobody, and the first were told to let go.

**Fix.** A recovered reservation has no caller to tell, and keeps the keepers that its copy names.

**Test.** tests/ledger/test_forgotten_reservations.py, for three reaches and both orders of return.

**Cost.** A keeper that never returns is not replaced, as for any saved reservation.
