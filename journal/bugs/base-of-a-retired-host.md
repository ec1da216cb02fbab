# A retired host that comes back holds its old bases for good

**Found by** an independent tester (a model), part: the fixes for disks.

**How it shows.** A VM rests on a volume under its bare id. Its host fails, is retired, and comes back under the same name without that VM.
A request for the volume is refused with `volume-taken`, "A disk of a VM on hv1 rests on volume …", although no VM does and hv1 reports no `bases`.

**Promise.** 6. To retire a host is to say that what it last had is gone.

**Cause.** `Topology.on_bases` counts every row of `reported_hosts` by the host's name, and a retired source's row is never dropped or replaced.
`storage_node` skips it only while no host of that name is expected.

**Fix.** A source's bases stop counting when it is retired, and a loaded snapshot counts only those of the other sources. It costs nothing.

**Test.** tests/real/machines/test_base_of_a_retired_host.py. If the host is not retired in between, the volume is given out.
