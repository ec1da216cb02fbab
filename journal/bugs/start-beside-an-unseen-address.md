# A VM is started while a migrating one has its address

**Fixed** before any release. It could do harm.

**Found by** an independent tester (a model).

**How it shows.** A running VM with the same address is between two hosts, so the address reads `unknown` (`moving`). The start is sent.
So it is while a hypervisor is `unsure` of its addresses. For a volume, both cases stop the start.

**Cause.** `starts._other_users` looks only at current claims, and `starts.windows` leaves out `ips`.

**Fix.** Addresses have the guards that volumes had: former holders in the air count, and so do hypervisors' doubts.

**Test.** `tests/ledger/test_start_beside_an_unseen_address.py`.
