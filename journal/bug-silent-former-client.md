# The attachment of a VM that had left a silent host read `absent`

**Found by** an independent tester (a model), part: the core under load.

**How it showed.** A host was cut off. One of its VMs was given a volume, and then left by migration, with a cause and an id. The storage
node now served the volume to the destination, and no longer to that host. While the VM was between hosts, its attachment read
`absent`: "everyone who could hold it has answered". Once the host was back it read `moving`. The fault load showed this once, in 36 readings.
By the code, the export keeps the volume from being given out meanwhile.

**The promise.** Promise 4: what is moving or behind an unreachable agent reads `unknown`.

**Cause.** `verdicts._parties` waits only for the clients of current exports. `may_be_awaited` widens that to every hypervisor when an
export has no user, but only if a row of the attachment is known to have left by migration. Here that row is still with the silent host.

**Test.** `tests/outsider/test_silent_former_client.py`. With `ROLLCALL_CONTROL=1` the old export stays, and it passes.

**Not fixed.**
