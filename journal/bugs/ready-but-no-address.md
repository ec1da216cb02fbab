# `readiness` passed a registrar that cannot bind

**Found by** an independent tester (a model): `operator/ready_though_subnet_gives_no_address`. Fixed.

**How it showed.** The registrar's `exec` source had no `act`. `readiness` said "Ready", and after the rebuild every request in its subnet got `bind-failed`.

**Cause.** A host's `cannot` listed only the actions of plans.

**Fix.** A registrar lists `bind` there too, and that is an obstacle to the subnet's address proof. So its scope, the forecast and the refusal have one rule.

**Cost.** Such a subnet reads `blocked`, or `complete` with "no provisioning", and has no `proof` in the export. A script that offers `bind` and then fails shows only when it is tried, since a standby runs no action.

**Test.** `test_readiness_names_a_registrar_that_would_bind_nothing` in tests/outsider/test_untrue_commands.py.
