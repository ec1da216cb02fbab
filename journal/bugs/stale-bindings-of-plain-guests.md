# A hypervisor without nova's VMs raises no doubt when it loses OVN's bindings

**Found by** an independent tester (a model). Fixed.

**How it showed.** A plain guest under OVN has 10.1.0.11. Its hypervisor loses its connection to the southbound database, and the port is renumbered
to 10.1.0.60. After two roll calls 10.1.0.11 still reads `live` and 10.1.0.60 does not. The cloud is `complete`, and the queue says "Nothing to
decide". The test uses `ovs.southbound`; `ovs.relay` goes through the same line.

**The promise.** docs/machines.md: "While no relay answers, a hypervisor is blind or unsure of its ports", and a source that cannot be read makes the
host blind. A change shows within 10 s, or its host reads unreachable.

**Cause.** `Southbound` lets its last answer stand, and `Hypervisor.read` in agent/machines/hypervisor/source.py turns `hidden_ports` into a doubt
only if some domain's manager is nova.

**Fix.** The host is also unsure of its ports if any of them has a binding from the last answer.

**Cost.** While the southbound database or its relay is away, such a host proves no address free.

**Test.** tests/real/machines/test_stale_bindings_of_plain_guests.py, with its control.
