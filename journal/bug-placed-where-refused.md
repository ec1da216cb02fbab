# New VMs are placed on hosts that will always refuse them

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** Two hosts have neutron's VLANs, and only one has `neutron_removed`. A provision that names no host is sometimes sent to the other, and is
`refused` for good with `create-failed`, although the first has room. The refusal points to `rollcall queue`, which says "Nothing to decide".

**Promise.** What the evidence allows is granted.

**Cause.** `Actions._require_neutron_gone` is asked only at the create. The host's row does not say that it cannot create, and no second host is tried.

**Test.** tests/real/machines/test_placed_where_refused.py. With the setting on both hosts, all twelve are created.
