# An uncertain step is forgotten if every record of it is lost

**Found by** reading. Fixed for a restored store. Fixed for any store where [the machine lists its queue, or has not rebooted](../record-of-steps.md).
Elsewhere a new store, or a copy from before the host first obeyed, cannot tell. The signs described below are those of 0.6.0.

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

**Addresses.** Any address may be the subject of a forgotten `bind`, or of a forgotten `create` in a subnet with no registrar. So no address proof holds for a forgetful registrar's subnets,
nor for those with no registrar that may reach a forgetful hypervisor. The refusal and the queue name `rollcall abandon HOST`.

A first try was set aside, since it refused more than tests/sim/test_needless.py allowed over its 24 seeds of restores and power cuts:

| What is held back | Plain requests not granted | With no host silent |
| --- | --- | --- |
| The ceiling | 25% | 22% |
| Nothing | 23.0% | 20.0% |
| Volumes | 23.0% | 20.0% |
| Volumes, and a forgetful registrar's subnets | 25.7% | 22.9% |
| Those, and subnets with no registrar that reach a forgetful hypervisor | 27.2% | 23.8% |

Marking a host only if a cold start lies between its last report and the beginning of its memory changed none of the last row's figures.

Those refusals are right, so the check learnt that one ground, and no ceiling rose. tests/sim/forgetting.py finds it from the faults alone: the host lost its disk, and every replica restarted,
between two of its reports that this history has. Such requests count in a figure of their own. **The cost** over the same seeds: 30 of 142 plain requests met that ground, and all 30 were refused.
Of the other 112, 14 were not granted. That makes 31% in all, against 23%. These seeds wipe many disks at each blow, and their operator gives the word only at the end.

**Who has lost only `state`.** Its steps have a copy with its credentials, so it is not forgetful. The first rule for that read the hello of the session that reported: a generation, but no position. Reading found it wrong both ways.

- If the first session broke off, the next hello had a position, and the host was marked needlessly. The store now notes the session in which such an agent came, and trusts a memory that began no later.
- A `state` from an earlier generation has a position too. The hello now says that it is behind.
- An agent that is enrolled anew in the same boot has its generation from the kernel's memory, and was not marked. It must now also have the folder and the certificate of its last report. A folder's inode can be used again, so that alone would not do.

An agent that had no memory at its last report, and still does not obey, is not marked either. Entries of 0.5.0 mark nobody, so they replay as they did.
The word is still asked for needlessly if the host's certificate was renewed since its last report. [Two](lost-state-blocks-after-a-second-restore.md) [regressions](upgrade-makes-every-host-forgetful.md) of this fix have files of their own.

**Tests.** tests/sim/test_pending_steps.py, tests/sim/test_no_action_is_forgotten.py for each action, and tests/outsider/test_restore_forgets_a_start.py on real processes.
