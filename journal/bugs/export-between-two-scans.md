# A volume that a VM took from a silent hypervisor is given out

**Found by** an independent tester (a model). Open, and 0.6.0 has it too.

**How it shows.** A hypervisor's agent is silent. A VM is made there with a volume, and begins a cold migration, for which its export is removed. A provision gets that volume. The VM lands, and the volume is attached twice.
That breaks promise 5.

**Cause.** A volume is exported before it is attached, so a grant asks only about its present exports and the VMs that are known to have had it. Nobody has reported this VM. There are two cases.

| The export | The store has |
| --- | --- |
| Came and went between two scans of a node that lists no `changes`. The tester's had a `poll_s` of 30 | Nothing |
| Was seen to come and go. This was meant to be the test's control, and failed | An ended export to a host that has not answered since. No rule of a grant looks at that |

Nodes under `rbd` and `tgt` are not affected, since their volumes wait for every hypervisor.

**What might end it.** Neither has been tried.

- For the second case, refuse while `verdicts.former_clients` names a host, and for its `gap_s` after it is attested or retired. That would hold only volumes that were exported to the silent host.
- For the first, treat a node that lists no `changes` as one that may hide clients. Any silent hypervisor would then close all of its volumes.

Once the hypervisor's agent is back, and unsure of what left, [both cases are refused](../narrow-doubts.md).

**Tests.** `test_a_volume_that_a_vm_took_from_a_silent_hypervisor_is_not_given_out` in tests/ledger/test_narrow_doubts.py has both as expected failures. Its control keeps the export.
