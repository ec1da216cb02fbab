# A lost request id, sent again with other terms, makes a second VM

**Found by** an independent tester (a model), on libvirt. Fixed.

**How it shows.** Save a snapshot, provision `order-94`, restore, and let every host answer. Then send `order-94` with another size, name or random `vm`.
It makes a second VM beside the first, and the first terms now get `request-reused`. An id with an era gets `lapsed`, "It has no VM", while its VM runs,
so the caller is told to order another.

The promises say that a chosen id never doubles a living VM, and rule 7 that other terms change nothing. A caller gets here if it builds its retry from an order
that was edited meanwhile, or draws `vm` anew at each attempt.

**Cause.** `vm_for` and `port_for` hash the id together with the terms, so no report shows that the id alone was used.

**What ended it.** 56 bits of a port's id, and of a derived VM id, now come from the request id alone. `facts/rows/marks.py` finds reported ids by that mark.
While one from other terms may live, the request is not granted, refused or lapsed, and gets `request-reused`.

The mark is in the middle of the id. At the start it would give two ports one tap name, and at the end one MAC. Deriving the whole port from the id
would need no index, but would tell other terms `created` of a VM that is not as they asked.

That left a VM that the caller named, and whose port had been replaced. Now [the VM's own row carries the mark](../marked-vms.md).
The index catches up in one step at the first chosen or earlier id after a start or a compaction. With 200,000 VMs of 500 bytes of attributes each, that took 0.38 s of CPU, in one run.

**Tests.** tests/ledger/test_after_a_snapshot.py.
