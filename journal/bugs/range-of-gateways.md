# A range in a backup's `gateway` column keeps back only its ends

**Found by** an independent tester (a model). Fixed.

**How it showed.** subnets.csv has `10.1.0.1-10.1.0.3` in a column `gateway`, for three routers' addresses. The backup is taken, and 10.1.0.2 is
`created` for a VM. Written as a list, it is refused.

**The promise.** docs/backups.md: gateways also count under other names, and what is ambiguous is refused. Gateways are never given out.

**Cause.** `_gateways` in backup/limits.py picks the addresses out of a cell, and drops the hyphen between them. By reading, `gateway_ip` refuses the
same cell.

**Fix.** A cell in which a dash or `to` joins an address to a number is refused.

**Tests.** tests/backup/test_limits_are_kept.py, which has the tester's case in one process.

**Cost.** None known.
