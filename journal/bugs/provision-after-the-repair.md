# A VM made after the repair was verified is handed back with its address free

**Found by** an independent tester (a model). Fixed.

**How it showed.** OpenStack's checklist was followed with no fault: `export --format openstack --verify`, `backup restore`,
`verified.sql`, `handback --repair`. After the first of these, a caller asked Rollcall for a VM, and got `created` with an address.
The hand-back passed, and returned to standby. In the repaired MariaDB that address is in neutron's pool and has no allocation, so
neutron can give it out again. A VM that is made before the export has its address saved. The replicas, agents and MariaDB were real;
the machines were `exec` sources that print the lab's sample. neutron itself was not run.

The window is steps 6 to 8, which take many minutes. The checklist says to stop provisioning through Rollcall only in step 9.

**The promise.** The brief's promise 5: no address is assigned twice. Also 1: by docs/machines.md, neutron's agent cuts off a port
that its database lacks.

**Cause.** Provisioning closes only at `handback`. `--repair` takes the place of `compare`, but `_still_held` in cli/handback.py checks
only the verdict's generation. The verdict has no log position. By reading, a reservation or an approved `start` in that window
passes too, and nova would power that VM off.

**Fix.** `export --verify` and `verify` close and drain provisioning first, and reopen it only if they refuse. The verdict has the log position of the repair's export.
`verify` and `handback --repair` refuse a repair that is older than the store's last grant or step. A refusal at the hand-back alone would come too late,
since the control plane starts before that.

**Cost.** Rollcall makes no VM from step 6 on. A step that is approved after it needs a new repair.

**Test.** tests/real/machines/test_provision_after_the_repair.py
