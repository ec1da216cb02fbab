# A VM that was being built at the dump cannot be managed after the repair

**Found by** an independent tester (a model), part: connectors. Fixed.

**How it shows.** The dump has a VM as `building`, and it has run ever since. After the repair it reads `ACTIVE` and unlocked, but nova
answers 409 to a reboot, a stop, an attach and a live migration.

**Promise.** docs/openstack.md: plain VMs are restored exactly.

**Cause.** `Servers._correct` sets the state and the host, but leaves `launched_at` empty. nova's `check_instance_state` requires it.

**Fix.** A VM that was never launched gets all that nova writes during a build, as a newer VM does: `launched_at`, the root device, the
config drive, the local disks' mappings and nova's copy of its ports. It is checked for unknown hardware too.

**Cost.** Its ephemeral disks' sizes and formats come from the flavor, as for a newer VM.

**Test.** `test_a_vm_that_was_being_built_at_the_dump_can_be_rebooted` in tests/real/cloud/test_stale_states.py.
Further cases are in tests/openstack/test_kept_from_the_dump.py.
