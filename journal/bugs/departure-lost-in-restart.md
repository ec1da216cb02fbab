# A restarted agent forgot that a VM had migrated, and the VM read `absent`

**Found by** an independent tester (a model), part: history.

**How it showed.** A VM migrated away while its host was cut off. The agent saw it, and was restarted before the link was back. The VM read `absent`,
and after a `release` its address went to another.

**Cause.** The cause of a departure was only in the agent's memory, and a source such as libvirt tells of an event once.

**Fix.** The agent keeps unsaved migrations in the file `departures`, and puts them before the history of its first scan. A restart soon after
the store has saved one repeats it, and a repeat would open a second flight that nothing ends. So the agent gives each migration a serial number if its
machine gives none, and the store's existing check for repeats does the rest.

Opening a flight for every VM that a restarted agent no longer has would need no file. But every VM deleted while its agent is down would then need `abandon`.

**Test.** `tests/agent/test_departures.py`.

**Cost.** Two small synced writes for each migration away, off the agent's loop.

**Still open.** A kill between the scan and that write, a disk that cannot be written, and a migration while no agent runs on a machine that keeps no
journal. Those VMs leave with no cause: see [passes-for-a-deletion.md](passes-for-a-deletion.md).
