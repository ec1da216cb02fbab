# `release IP` freed the address in a subnet that the operator had not meant

**Found by** an independent tester (a model), part: clients.

**How it showed.** Over 100 tenants' subnets had the address, and it was reserved in two. With no `--subnet` the command freed it in the first.

**Cause.** It looked for the one subnet with `search`, which stops at 100 results.

**Fix.** If a search may have been cut short, the command asks for `--subnet`.

**Test.** `tests/cli/test_release.py`.

**Cost.** Such an address needs `--subnet` even if it is reserved only once.
