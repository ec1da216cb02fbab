# A newer VM's custom resources had no allocation

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** A new or resized VM's flavor has `resources:CUSTOM_…`. The repair wrote only its processors, memory and disk, so placement could give the rest again.

**Cause.** The allocation came from the flavor's sizes alone.

**Fix.** Its host is disabled, and the report names the `nova-manage` command that writes the allocation. Writing it ourselves would need the provider, which may be a nested one that no machine shows.

**Cost.** That host takes no new VM until it is enabled. Up to 2025.1 a domain names no extra specs, so a flavor that is newer than the dump is only named in the report.

**Test.** In tests/openstack/test_values_that_act.py. It reads the SQL and the report, with no OpenStack running.
