# A volume that a VM took from a silent hypervisor is given out

**Found by** an independent tester (a model). Fixed. 0.6.0 has it.

**How it showed.** A hypervisor's agent is silent. A VM is made there with a volume, and begins a cold migration, for which its export is removed. A provision gets that volume. The VM lands, and the volume is attached twice.
That breaks promise 5.

**Cause.** A volume is exported before it is attached, so a grant asked only about its present exports and the VMs that are known to have had it. Nobody has reported this VM.
The tester showed the first two cases below. The third turned up in asking what the store must know for the second to be the only one left.

| The export | The store had | The volume now waits |
| --- | --- | --- |
| Came and went between two scans of a script that prints no `changes` | Nothing | For every hypervisor to answer after the request |
| Was seen to come and go | An ended export to a host that has not answered since | For that host |
| Came and went while the node's agent was down or blind, or was told only to a store that has since been restored | Nothing | For every hypervisor to answer after the node's baseline, or until the node has watched for `gap_s` |

Nodes under `rbd` and `tgt` were not affected, since their volumes wait for every hypervisor.

**Fix.** rules/grants/in_flight.py. In all three cases only a hypervisor with a `gap_s` counts, since from any other a VM goes straight to a host that needs an export first. One that never reported has the fleet's largest.
An attested or retired one counts until its wait ends, and the node must answer once more after that, since the VM may have only just landed. A host that still passes for reachable must answer too: it may have died a second ago.

| Option | Verdict |
| --- | --- |
| Treat a node with no `changes` as one that may hide clients | Safe for the first case, but a fleet under libvirt would wait for nothing, an attestation would never help, and attachments would read `unknown` too |
| Count the node's watch from its baseline | Every reconnection is a baseline, as is the rebuild itself. Beside a dark rack, all volumes would close for 300 s just when they are needed |
| **Let the baseline say how far back it leaves nothing untold** (`Report.watched_s`) | Chosen. The agent knows its breaks, its script's `journal_s`, and whether it has dropped steps that this store never heard of. A script's first `changes` is a break too, since adding that key is the obvious answer to a refusal |
| End the second case by time as well | Not done. It holds only volumes that really were exported to the silent host |

**The first fix missed a shape,** which another independent tester (a model) found within the hour. A script prints only the last `journal_s` of its changes, and its agent is paused, or busy with one export, for longer.
A node's own `gap_s` is 0, so no stretch ever counted as unwatched. That is now a break, and the next report says so. A new session for it would have kept a node with a very short journal from ever being covered.

The host attribute `tells_changes` became its opposite, `polled`, which only a script sets. The simulated machines tell every change, and so now get the narrow doubts too, under the simulator's checks.

**What it costs.** Provisions that were not granted, in `python -m benchmarks.everyday --gap 40 --seconds 15 --rate 3 --seed 4711`, with and without `--polled`. Each is one run on shared cores.
The faults add up in this order. In the last two rows about one request in six has a volume.

| Fault | Nodes print `changes`: before | After | They do not: before | After |
| --- | --- | --- | --- | --- |
| None, a failed scan, and two reboots | 0 of 180 | 0 of 180 | 0 of 180 | 0 of 180 |
| A failed scan that may have used up changes, and then a node off | 0 of 98 | 0 of 98 | 20 of 98 | 22 of 98 |
| A hypervisor is off too | 0 of 60 | 0 of 60 | 11 of 60 | 13 of 60 |
| The other node's agent restarts too | 0 of 50 | 7 of 50 | 0 of 50 | 7 of 50 |

So with `changes` no single fault costs anything, and that pair of faults closes one node's volumes for a `gap_s`. Without, a silent hypervisor closes them until it is back or attested.
The 11 before were the tail of the failed scan's doubt, which had ended by the last row.

**What no rule can see.** A VM that is made and leaves between two scans of a *hypervisor* with no `changes`. The manual says to keep `poll_s` below that.

**Tests.** tests/ledger/test_narrow_doubts.py has six shapes, each refused, granted a gap after a write-off, and granted at once with no gap. Without the rule, every test of a refusal or a wait fails.
