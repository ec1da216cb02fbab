# A step that broke off counted as done, and the next step unexported a disk that was still attached

Found by independent testers (models), parts: guards and machines.

## How it showed

| Trigger | What happened |
| --- | --- |
| A `detach` script marks the disk and exits with 1, or a `stop` only pauses the VM | "done". The volume was unexported under its VM |
| A `detach` from a suspended VM | "done". The VM had the disk again when it resumed, beside its new owner |
| `plan hold` for a daemon that a script reports and cannot hold | "done", and nothing ran |
| A host has a `libvirt` and an `exec` source | An action on the script's VM went to libvirt |
| libvirtd restarts between defining a domain and starting it | `created`, for a VM that never ran |

## Cause

After an error, the agent took any row that was no longer exactly equal for removed. The rest are actuators that reported
success, or gave up, without looking at all that they were responsible for.

## Fix

`agent/core/outcomes.py` has three outcomes. After an error, a step is done only if the whole result shows, and failed only if
nothing differs. All else is uncertain, which ends the plan. Rows that left with a migrating VM were not removed. A `delete`,
`detach`, `unplug` or `create` that ends well and does not show is uncertain too.

libvirt's actuator refuses to take a device from a suspended VM. When a create fails it connects afresh, for up to 20 s, to
undefine the domain. A call that loses libvirtd or its own process may still take effect, and is reported so. A `hold` fails if
nothing can hold a daemon that a source names, and an action goes to the source that reports its rows.

Tests: `tests/agent/test_outcomes.py`, `tests/machines/test_acting.py`, `tests/real/machines/test_outcomes.py`. No test covers a
call that loses libvirtd in a `detach`.

## Cost

A script that exits with 0 before its result shows now ends its plan with `step-uncertain`. A suspended VM must be resumed first.

## Already closed

0.4.0 reads a suspended VM's saved definition, so the second owner was refused even before this fix. A restarted agent waits for
its predecessor's call: `test_a_restarted_agent_waits_for_its_predecessors_call`.
