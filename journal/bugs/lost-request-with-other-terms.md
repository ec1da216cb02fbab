# A lost request id, sent again with other terms, makes a second VM

**Found by** an independent tester (a model), on libvirt. Open.

**How it shows.** Save a snapshot, provision `order-94`, restore, and let every host answer. Then send `order-94` with another size, name or random `vm`.
It makes a second VM beside the first, and the first terms now get `request-reused`. An id with an era gets `lapsed`, "It has no VM", while its VM runs,
so the caller is told to order another.

The promises say that a chosen id never doubles a living VM, and rule 7 that other terms change nothing. A caller gets here if it builds its retry from an order
that was edited meanwhile, or draws `vm` anew at each attempt.

**Cause.** `vm_for` and `port_for` hash the id together with the terms, so no report shows that the id alone was used.

**What would end it.** Take part of the port's id from the request id alone, and the rest from the terms. A port that matches only in the first part means `request-reused`.

**Tests.** The first two in tests/ledger/test_after_a_snapshot.py. Their controls send the same terms.
