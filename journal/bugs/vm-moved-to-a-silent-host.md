# A VM that had moved to a silent host kept the dump's host

**Found by** an independent tester (a model). A VM moved after the dump, and its new host then went dark. A map's repair locked the VM, but left its old host in the row.
In one of two runs the returning host's daemon ran before it was held, and destroyed the VM. The VMs whose rows named that host survived.

**Cause.** In `maps/plan.py`, a VM of the dump followed the machines only if it was `live`. Newer VMs of the same host were already added from its last report.

**Fix.** Such a VM takes the silent host, and nothing else, from that report. It stays locked.
The reason `unreachable` is not enough to decide it: a VM has that too if one silent and one answering host both claim it, or if the shown report is a later one from another host.
So the row must not be `disputed`, and the host that it names must be the silent one.

**What remains.** An export does not say whether a report is newer than the dump. A stopped copy may be a leftover on a host that was evacuated before the dump, so a VM
that was last reported as stopped keeps the dump's host. So does one that was being migrated. For those, only the firewall rule protects against a quick daemon.
A report of a running VM can be older than the dump too, if no agent ever saw the VM on its later host. The locked row then names the earlier host.

**Test.** `tests/maps/test_moved_to_silent_host.py`, on SQLite and PostgreSQL, with the hosts' memory counters and a second repair. The tester's night was not replayed.
