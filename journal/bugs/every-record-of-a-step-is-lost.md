# An uncertain step is forgotten if every record of it is lost

**Found by** reading. Fixed for steps on VMs, for volumes, and for creates whose address has a binding. Open for other addresses.

**How it shows.** A start ends uncertain. The store is restored from before it, and the host loses both its `state` and its `credentials` before its agent has told that store.
A rival is started, and the first start then takes effect.

**Why no fix seemed possible.** The step has three records, and all are gone. Its program has ended, or the new agent would wait for it.
The machine shows a stopped VM, exactly as if nobody had asked to start it. Any rule that holds the rival here also holds it after every restore beside a newly enrolled agent, for good.

| Option | Why it lost |
| --- | --- |
| Doubt every stopped VM of an agent with no memory | That is every agent in a first rebuild, and nothing would end the doubt |
| A copy on other hosts | It moves the bound to a fourth loss, and a step would wait for strangers' disks |
| A note in the domain's metadata | Only libvirt has any, and libvirt's start ends with its program |

**A second reader (a model) found the argument too wide.** It holds for a new store, whose agents all have no memory. It does not hold for a restored one.
That store knows that this host has obeyed it, and sees it come back from a cold start with no memory, as [witnesses](../witnesses.md) now do. A newly enrolled host is neither.

**Fix.** The store marks a host as *forgetful* if its agent's memory began after its last report before the cold start. No plan then starts a rival of a VM there,
or removes the other side of a conflict, until `rollcall abandon HOST`. The agent's hello would not do: one that lost its disk may have met the lost history again, and so have a memory.
Its reports say since when that memory is whole.

**Cost.** A power cut in which a host loses its agent's state looks the same, so such plans need that word then too.

**Creates and exports.** A forgetful storage node's volumes are not given out. A create follows its binding and its export, which hold what it needs, so no leftover is removed
while a hypervisor is forgetful. Nor is a volume given out whose node need not show an export. A hypervisor under libvirt does not count, since its create ends with its program.
These too wait for `rollcall abandon HOST`, also after a mere power cut with such a loss.

**Still open,** with expected failures: a forgotten `bind`, and a forgotten `create` in a subnet with no registrar. Any address may be its subject.
The same doubt was built for whole subnets, and the test of a `bind` then passed. But it refused more than tests/sim/test_needless.py allows, over its 24 seeds of restores and power cuts:

| What is held back | Plain requests not granted | With no host silent |
| --- | --- | --- |
| The ceiling | 25% | 22% |
| Nothing | 23.0% | 20.0% |
| **Volumes** | 23.0% | 20.0% |
| Volumes, and a forgetful registrar's subnets | 25.7% | 22.9% |
| Those, and subnets with no registrar that reach a forgetful hypervisor | 27.2% | 23.8% |

Marking a host only if a cold start lies between its last report and the beginning of its memory changed none of the last row's figures.
A new store, or a copy from before the host first obeyed, cannot tell at all.

**Tests.** tests/sim/test_pending_steps.py, and tests/sim/test_no_action_is_forgotten.py for each action. It was not run on real processes.
