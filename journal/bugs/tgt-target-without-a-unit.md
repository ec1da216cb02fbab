# After an agent's death in an export, tgt's volume is refused for good

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A storage agent is killed between making a target and adding its unit. The test slows `tgtadm` there.
That request and each later one for the volume get `export-failed` (this target already exists). This breaks promise 6.

**Cause.** `Targets._served` finds targets by their backing path, so one with no unit is not seen. `_new_target` then
tries the same name again.

**Test.** tests/real/machines/test_tgt_corners.py, with `-k test_a_volume_can_be_exported`. With `ROLLCALL_CONTROL=1` it
leaves out the trigger, and passes.

**Fix.** An export takes over a target of its name that serves nothing and admits nobody. It costs nothing.
