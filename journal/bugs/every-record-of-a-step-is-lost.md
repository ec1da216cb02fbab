# An uncertain step is forgotten if every record of it is lost

**Found by** reading. Open.

**How it shows.** A start ends uncertain. The store is restored from before it, and the host loses both its `state` and its `credentials` before its agent has told that store.
A rival is started, and the first start then takes effect.

**Why no fix seems possible.** The step has three records, and all are gone. Its program has ended, or the new agent would wait for it.
The machine shows a stopped VM, exactly as if nobody had asked to start it. Any rule that holds the rival here also holds it after every restore beside a newly enrolled agent, for good.

| Option | Why it lost |
| --- | --- |
| Doubt every stopped VM of an agent with no memory | That is every agent in a first rebuild, and nothing would end the doubt |
| A copy on other hosts | It moves the bound to a fourth loss, and a step would wait for strangers' disks |
| A note in the domain's metadata | Only libvirt has any, and libvirt's start ends with its program |

**A second reader (a model) found the argument too wide.** It holds for a new store, whose agents all have no memory. It does not hold for a restored one.
That store knows that this host has obeyed it, and sees it come back from a cold start with no memory, as [witnesses](../witnesses.md) now do. A newly enrolled host is neither.
It could refuse a rival of that host's stopped VMs until an operator says that nothing is under way there. That needs a new decision, and has not been tried.

**Test.** tests/sim/test_pending_steps.py, as an expected failure.
