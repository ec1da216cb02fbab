# A deleted VM stays `moving` once the evidence of its end is lost

**Found by** an independent tester (a model) in load runs, seeds 9101 to 9104 and 9111, and by the simulator. All of it errs on the safe side.

## With a disk, or with the store's history

[Holds](../holds.md) ended two of its three stories: a lost end, and a lost id. It stays if both the arrival and the end are lost, so that the VM
was never seen again. Agents no longer keep departures on disk, so a restart before they are saved loses them too, unless the machine has a journal.

**How it shows.** A VM migrates to a host, and is deleted. It reads `moving` until `abandon`, if that host's agent was cut off and lost its disk, or if
the store was restored from an older copy and the agent had restarted.

**Cause.** Only that agent knew of the arrival, its id or the end. It keeps them on disk until a store has saved them, and in memory until a minute after the change.
So a restore can lose them with no restart too. An independent tester (a model) saw ten VMs stay `moving` so under load, and repeated that in the simulator only.

**No fix is possible.** `tests/ledger/test_same_reports.py` pairs each loss with a story in which the VM lives: it has yet to arrive, it has migrated on, or what
was deleted was a twin. The two logs are equal byte for byte. Keeping saved passages on disk for longer would only move the line, since a copy may be of any age.
So `moving` is the right answer, and the queue offers `abandon`.

## With an agent that names no place

**How it shows.** An agent of 0.3.0 dies without closing its connection, and comes back with no memory, or as 0.4.0. What has left its host meanwhile with no cause
reads `unknown` until `rollcall abandon HOST`. With no place given to the simulator's agents, `mix` seeds 31000194, 31000617 and 32000248 fail so.

**Cause.** `sessions._seat` takes it for what may be [a second machine](clone-of-a-paused-host.md). In each of those seeds the old connection was open and
silent, and the new hello had no place and generation 0.

**No fix is possible.** A second machine that was given the credentials of a paused host sends that same hello and that same report, and its VMs would read `absent`.
The agent is released, so it cannot be made to say more. Waiting for the old connection to end was tried, and protects for only 90 s.
Such agents are no longer admitted (`test_a_released_agent_is_refused_with_the_upgrade_step`), so this can now happen only once to a host, at its upgrade.

**Tests.** `tests/ledger/test_same_reports.py`, where both are expected to fail.
