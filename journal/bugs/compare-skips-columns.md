# `compare` passes a subnet on the wrong network, and a host of the wrong size

**Fixed:** every column that both sides give is compared.

**Found by** an independent tester (a model).

**How it shows.** Agents report a subnet's network and a host's memory. A database with other values for them has no finding. The same goes for a subnet's racks and registrar, and a host's rack.
docs/handback.md leaves out only the columns that no machine shows.

**Cause.** `comparison._of_subnets` looks only at `cidr`, and `_of_hosts` only at names.

**Test.** `tests/handback/test_compare_misses.py`.
