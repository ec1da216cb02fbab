# A standby still takes backups that drop the only record of what is in use

**Found by** an independent tester (a model). Fixed.

**How it showed.** No host saw addresses. A cloud was rebuilt and handed back. The next nightly backup lacked a running VM's address,
and the standby took it. After the next rebuild, a new VM was created with that address. One night later, the same backup is refused.

Three more backups pass on any night:

- One lacks a subnet and its addresses, while an agent reports an address in it.
- One lacks an attached volume that the hypervisor knows by its `backend_id`.
- One lacks the last address of a stopped VM, whose host saw that address while it ran. Three nights later a rebuild gave the address out.

**The promise.** docs/standby.md: a backup is refused "that drops the only record of a VM's last address, an attached volume or a subnet in use".
No address is given out twice.

**Cause.** `take` in `decide/operator/standby.py` checks only if there are `arrivals`, and an incident empties them. In `facts/backup/only_records.py`,
`_subnets` looks only at the new backup's addresses, and `_volumes` compares ids without `claims.names`. `_lost` excuses a row for any claim, however long ago it ended.

**Fix.** A standby checks whenever it has a whole backup. Reported addresses keep a subnet, and a volume counts under both ids.
A row that ended with no cause excuses nothing once a later backup has listed it.

**Cost.** If the incident released a running VM's last address, the first backup needs `--trust-backup`.

**Test.** tests/outsider/test_standby_loses_only_records.py. Its four cases failed before.
