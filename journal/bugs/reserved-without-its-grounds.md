# A repeat is told `reserved` when that no longer holds

**Found by** an independent tester (a model).

**How it shows.** Another VM has taken a reserved address, so a repeat is `uncertain`. While that VM is between two hosts, the repeat is `reserved` again, although the address reads `unknown`.
It is also `reserved` once the registrar binds the address to another port, or the reserved host is retired.

**Cause.** A repeat had a check of its own, which looked only at current claims.

**Fix.** It now passes the checks of a create's leave, and its bindings must stand. So it is also `uncertain` while its host or its volume's node is silent.
Once its own VM is defined, only its bindings and other VMs' claims are checked.

**Test.** `tests/ledger/test_reserved_without_its_grounds.py`.
