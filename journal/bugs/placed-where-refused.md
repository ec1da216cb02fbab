# New VMs are placed on hosts that will always refuse them

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** Two hosts have neutron's VLANs, and only one has `neutron_removed`. A provision that names no host is sometimes sent to the other, and is
`refused` for good with `create-failed`, although the first has room. The refusal points to `rollcall queue`, which says "Nothing to decide".

**Promise.** What the evidence allows is granted.

**Cause.** `Actions._require_neutron_gone` is asked only at the create. The host's row does not say that it cannot create, and no second host is tried.

**Fix.** A libvirt host's row lists in `creates_on` the networks that it can wire a VM to, and the leader prefers such a host. That also avoids one with no port on the
network. If no such host has room, another is chosen as before, since its refusal says what to change. Only the leader's choice changed, so old logs mean the same.

**Cost.** With `neutron_removed`, the host's row changes when a network's first port comes or its last goes. A host that sets it while the daemon
is still there can still be chosen.

**Test.** tests/real/machines/test_placed_where_refused.py. With the setting on both hosts, all twelve are created.
