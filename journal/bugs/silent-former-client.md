# The attachment of a VM that had left a silent host read `absent`

**Found by** an independent tester (a model), part: the core under load.

**How it showed.** A host was cut off. One of its VMs was given a volume, and then left by migration, with a cause and an id. The storage
node now served the volume to the destination, and no longer to that host. While the VM was between hosts, its attachment read
`absent`: "everyone who could hold it has answered". Once the host was back it read `moving`. The fault load showed this once, in 36 readings.
By the code, the export keeps the volume from being given out meanwhile.

**The promise.** Promise 4: what is moving or behind an unreachable agent reads `unknown`.

**Cause.** `verdicts._parties` waits only for the clients of current exports. `may_be_awaited` widens that to every hypervisor when an
export has no user, but only if a row of the attachment is known to have left by migration. Here that row is still with the silent host.

**Fix.** `verdicts.former_clients`: while an export of the volume may await a VM, each client that has answered no call since its own
export ended is waited for too. Its answer either shows the departure, or that there was none. `Likeness._former_clients` tells the census.

**Cost.** While such a host is silent and the volume has an unused export, its unclaimed attachments read `unknown`, and `plan leftovers`
does not offer that export. It clears when the host answers or is retired, or the export is used or goes.

**History.** The rule needs the ended export's row, and the wait ended when that was dropped. History now keeps a silent client's last export of each volume
that is still served (`history._names_a_silent_client`). That costs one row for each.

**Tests.** `tests/outsider/test_silent_former_client.py`, and `test_a_silent_former_client_is_waited_for_while_an_export_awaits_a_vm` in
`tests/sim/test_findings.py`. The test before that one required `absent` in just this case, so its former client now answers before it falls silent.
