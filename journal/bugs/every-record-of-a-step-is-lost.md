# An uncertain step is forgotten if every record of it is lost

**Found by** reading. Open: we see no fix.

**How it shows.** A start ends uncertain. The store is restored from before it, and the host loses both its `state` and its `credentials` before its agent has told that store.
A rival is started, and the first start then takes effect.

**Why no fix seems possible.** The step has three records, and all are gone. Its program has ended, or the new agent would wait for it.
The machine shows a stopped VM, exactly as if nobody had asked to start it. Any rule that holds the rival here also holds it after every restore beside a newly enrolled agent, for good.

| Option | Why it lost |
| --- | --- |
| Doubt every stopped VM of an agent with no memory | That is every agent in a first rebuild, and nothing would end the doubt |
| A copy on other hosts | It moves the bound to a fourth loss, and a step would wait for strangers' disks |
| A note in the domain's metadata | Only libvirt has any, and libvirt's start ends with its program |

**Test.** tests/sim/test_pending_steps.py, as an expected failure.
