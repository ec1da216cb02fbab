# A repeat is told `reserved` when that no longer holds

**Open.** It gives a wrong answer.

**Found by** an independent tester (a model).

**How it shows.** Another VM has taken a reserved address, so a repeat is `uncertain`. While that VM is between two hosts, the repeat is `reserved` again, although the address reads `unknown`.
It is also `reserved` once the registrar binds the address to another port, or the reserved host is retired.

**Cause.** `reservations.rival` looks only at current claims, and `_doubt` at neither bindings nor the host.

**Test.** `tests/ledger/test_reserved_without_its_grounds.py` is expected to fail.
