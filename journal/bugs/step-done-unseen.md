# A step read done while its VM ran on

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script's `stop` exited with 0, and the guest ran on. Under libvirt, a `stop` or `detach` read done when the VM had migrated meanwhile.

**Cause.** Only some actions were compared with the next scan, and a migration counted only if the action broke off.

**Fix.** Every action is, by [the table of results](../outcomes.md). A step whose VM has left, or is leaving, is uncertain.

**Cost.** A script that returns before its work shows ends its plan with `step-uncertain`.

**Tests.** tests/agent/test_results.py. The tester's `exec_stop_is_not_checked` and `stop_done_while_vm_runs_on` and `detach_done_after_migration` ran right afterwards, unadapted, and so did their controls.
