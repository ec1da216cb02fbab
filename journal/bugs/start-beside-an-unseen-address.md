# A VM is started while a migrating one has its address

**Open.** It can do harm.

**Found by** an independent tester (a model).

**How it shows.** A running VM with the same address is between two hosts, so the address reads `unknown` (`moving`). The start is sent.
So it is while a hypervisor is `unsure` of its addresses. For a volume, both cases stop the start.

**Cause.** `starts._other_users` looks only at current claims, and `starts.windows` leaves out `ips`.

**Test.** `tests/ledger/test_start_beside_an_unseen_address.py` is expected to fail.
