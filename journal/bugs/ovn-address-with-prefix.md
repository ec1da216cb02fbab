# An OVN port's address is given out if it is written with a prefix length

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A logical port has `addresses="MAC 10.1.0.9/24"`, which OVN accepts and answers ARP for. The address
reads `absent`, and is granted. OVN then has two ports with it. This breaks promise 5.

**Cause.** `Mirror._own_addresses` hands the word to `addresses_in`, which drops any prefix but /32 and /128.
`southbound._binding` does the same.

**Test.** tests/real/machines/test_unheld_addresses.py, with `-k test_the_address_of_a_logical_port`. With
`ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** `own_addresses_in` drops the prefix length of a port's own addresses, in both databases. In port security, a
prefix still makes a range. It costs nothing.
