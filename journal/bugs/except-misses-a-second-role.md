# `handback --except` missed a machine's other agent

**Found by** an independent tester (a model). Fixed.

**How it showed.** With `--except hv-1`, the storage agent on that machine restarted its nova-compute.

**Cause.** The signature named hosts, and each agent releases all its machine's daemons.

**Fix.** A machine stays held while any of its hosts is excepted or silent. See [the decision](../releasing-machines.md).

**Cost.** Its other daemons stay held too, and are named.

**Tests.** tests/handback/test_machines.py. The tester's script is right now, and so is its control.
