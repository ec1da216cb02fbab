# Under OVN, the dump's ports kept their old statuses for hours

**Found by** an independent tester (a model), by reading.

**Cause.** Only an added port took its status from OVN. The rest were left to neutron's sweep at its start, which does 5 to 15 ports a second for each worker.

**Fix.** Every port but neutron's own is `ACTIVE` if OVN has it up and its VM is not stopped, and else `DOWN`. Only those that differ are written.

**Test.** tests/openstack/test_unconfirmed.py.
