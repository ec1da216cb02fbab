# During a release, `status` counts no host as awaiting renewal

**Found by** an independent tester (a model), under a recorded load. Open.

**How it shows.** A host reboots during a release, and takes no commands until `epoch renew`. The queue says so, but `status`, its metric and `recover` do not. Such a host is left for later.

**Cause.** `_awaiting_renewal` in replica/queries/status.py returns 0 once a release is signed. We did not check what removing that condition would say of hosts that have been released.

**Test.** tests/handback/test_renewal_in_a_release.py has an expected failure, beside its control.
