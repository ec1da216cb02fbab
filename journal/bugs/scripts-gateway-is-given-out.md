# A gateway that a script calls `gateway` is given to a VM

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** A provision got that address.

**Cause.** Only backups were searched for other names than `gateway_ip`.

**Fix.** A script's subnets are read by the same rule.

**Cost.** A misspelt gateway makes the host blind.

**Test.** tests/machines/test_shared_by_mistake.py.
