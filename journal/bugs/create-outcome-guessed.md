# A create's outcome was guessed from rows, so one request could make two VMs or be given the wrong answer

Found by independent testers (models), parts: guards, history, ledger and machines.

## How it showed

| Trigger | What happened |
| --- | --- |
| The agent dies after a create, and the VM migrates away | The store ordered it again. It ran on two hosts with one address |
| A script makes the VM and its port, and fails before the address | `created`. The address then went to a second VM |
| It makes the VM, and fails before the port | `refused`, "Nothing was created", while the VM ran |
| It plugs the port, fails, and unplugs it | `created`, with no VM |
| A new request id names a VM that was made and deleted | `created`, with no VM |
| The store is restored from a copy made during the provision | `refused` for a request that had been `created` |
| A create is refused after its bind and export | Both stayed, and the answer did not say so. The next request bound a second address |

## Cause

The store asked one question: has anyone ever reported this VM's port? Yes meant `created`, and no meant that the order never
ran. Neither follows. The agent kept outcomes in memory, and had no way to say "half done".

## Fix

The agent saves a create's id before it runs, and the outcome after. Each baseline repeats what the store has not saved, and
says since which session that list is whole.

| The agent says | The store |
| --- | --- |
| Done, or failed with nothing changed | `created`, or `refused` |
| Begun, or half done; or it has lost its disk | Puts the job in *doubt* |
| Nothing, and it is the same process | Tries again |
| Nothing, and it has restarted | Keeps the job in doubt until every hypervisor has answered, since the disk may be old. Then tries again |

A job in doubt sends no order, and keeps its address, volume and room. Reports can prove one thing only: that the VM has run with
its port, address and volume. It is then `created`. Otherwise the queue offers `abandon`, which frees the reservation, spends the VM
id and leaves the answer `uncertain`. A job that was open at a cold start goes into doubt if the store proves to be rolled back, or
the generation changes.

The first version always left a begun or forgotten create to the operator. The fault test on real domains, which kills agents and
empties their disks in the middle of creates, then hung. But libvirt's destination has a domain before the source loses it,
and such a host now says so (`migrations=overlap`). There, after a restart, a roll call of every hypervisor that shows no trace
of the VM ends the doubt, and the job goes on.

A new request id with a made VM's very terms is told `created` only while that VM reads `live` on its host. A refusal lists the
binding and export that it leaves, and a later request for that VM id uses the binding.

Tests: `tests/agent/test_outcomes.py`, `tests/ledger/test_grants.py`. The simulator's operator abandons a job in doubt only if a
fault struck that create and its VM does not run whole (`tests/sim/doubts.py`). `tests/sim/test_made_again.py` has the cases in
which a VM came and went unseen.

### Under libvirt

Two wrong outcomes were left. A VM that was made and removed while its agent was down was made again. One whose agent was killed between
defining and starting it was `created`, but stopped. libvirt's log of a domain outlasts the domain, libvirtd and the agent's state, and
tells these apart. So a create that may have begun keeps its reservation, and is ordered `again` on the same host only.

| The host finds | It |
| --- | --- |
| No domain, and no run in the log | Makes the VM |
| No domain, but a run | Answers `uncertain`, and the operator abandons the job |
| The domain, and no run | Reports it as `unstarted`. If nothing else claims its id, address or volume, the order starts it |

An unsigned order can start only a VM that its machine calls `unstarted`, and only with the very rows that it was made from.
A mark in the state folder was not chosen, since it goes with the disk. One in the domain's metadata cannot be removed in one step with the
start. Starting before defining would leave a transient domain, which vanishes when it stops.
A missing log [proves nothing](lost-log-creates-twice.md).

Tests: two in `tests/real/machines` (`..._killed_is_started` and `..._a_vm_that_has_run`), and `begun_under_libvirt` in `tests/ledger/test_grants.py`.
Two expected failures were rewritten, since the fix is in the machine. The simulated one now remembers what has run, and its test lets the second
order finish. It requires that the VM was made once, and that the only further act is that order, declined. The ledger's test has the machine say `unstarted`.

### An old disk

An agent whose `memory` went back to before a create looked like one that never got the order. Now the store
[gives leave](queued-create-outlives-its-grant.md) for each create, and so has its own record. With no leave the create never began,
whatever the disk says, and the job goes on with no roll call and no human. With leave and no record, the disk is old, and that counts as a
lost one. For that, the agent also keeps the id of a create that made nothing until the store has heard so.

## Cost

- One more sync for each create, off its path. A create that queues behind another also waits for a sync and a scan of its own.
- Except under libvirt, a crash between the intent and the action needs `abandon`, and so does a disk lost then. Without that command, 3 of the
  first 120 `short` seeds of the simulator never ended. An agent's restart before a create arrives waits for every hypervisor.
- A VM that a released version made has no request ids on record. Any id with its terms is still told `created`.

## What was tried, or weighed

| Idea | Outcome |
| --- | --- |
| Refuse every new request id for a VM that was made | Built. Four existing tests rely on a second id being told of the same VM, so it is told while that is true |
| On every machine, end the doubt once the VM reads `absent` | No human, but a VM between hosts whose departure was lost reads so too. Its address would be given out |
| Log the intent in the store, and not on the agent's disk | Outcomes would die with the agent. Both are done |
| Note every waiting create at once | No further sync, but one crash would leave them all in doubt, and they do not fit in a page |

A request id sent again with other terms already kept its first outcome in 0.4.0: `tests/ledger/test_requests.py`.

Two fault tests on real processes, the storms and `test_a_create_that_outlives_its_agent...`, required every provision to end with no human,
although they empty agents' disks. `Cloud.end_provisions` now abandons one only if its host's agent was killed, says that it has no record,
and made nothing. Any other doubt still fails them.
