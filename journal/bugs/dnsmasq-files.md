# The dnsmasq source took files that it had not read for empty ones, and went blind on a tenant's typing error

**Found by** an independent tester (a model), parts: field, machines.

**How it showed.** With a routed network's files in `SEGMENT/NETWORK/`, or with `host` missing while dnsmasq ran, a guest's address was given out. A port
option `router` of `10.1.0.2544` blinded the whole network node.

**Cause.** Only top folders were read, a missing file was empty text, and an option's value was used as an address unchecked.

**Fix.** Segments' folders are read, and a network's folders are merged into one subnet. A running server without its `host` file makes the
node unsure of addresses, which also suspends its word as registrar. Option values go through `addresses_in`, like all others.

**Test.** The three tests of dnsmasq in tests/machines/test_unread.py.

**Cost.** While a `host` file is missing, subnets that the node could reach are closed.
