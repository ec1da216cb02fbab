# An uncertain step is forgotten if every record of it is lost

**Found by** reading. Fixed for steps on VMs, and open for creates, bindings and exports.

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

**Cost.** A power cut in which a host loses its agent's state looks the same, so such plans need that word then too. Provisioning does not wait.

**Still open,** with expected failures: a forgotten `create`, `bind`, `export` or `unexport`. Any address or volume may be its subject, so the same doubt would close provisioning
for the host's whole reach after such a power cut, until a person spoke. That has not been tried. A new store, or a copy from before the host first obeyed, cannot tell at all.

**Tests.** tests/sim/test_pending_steps.py, and tests/sim/test_no_action_is_forgotten.py for each action. It was not run on real processes.
