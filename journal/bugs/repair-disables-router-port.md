# The repair disables a router's interface that was enabled since the dump

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** A router's port is disabled in the dump, and enabled afterwards. Neither the refusal nor the report names that router or port. When the L3 agent starts, it removes the
interface, so that network has no gateway.

**Promise.** 1, and docs/openstack.md: the refusal "names each L3 agent that would change a router".

**Cause.** `_Dumped` in backup/openstack/routers.py leaves disabled ports out, and asks only that the others be present. `compare_routers` accepts the running address, since it is the port's own.
A whole router that was enabled since is caught.

**Fix.** An interface that a router has, and that the dump has as disabled, stops the repair like any other difference. A gateway does not, since the L3 agent ignores that flag there.

**Cost.** That case needs an operator.

**Test.** `test_a_router_keeps_its_interface` in tests/real/cloud/test_flags_unread.py.
