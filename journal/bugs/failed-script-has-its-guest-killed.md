# A script that fails has its guest killed

**Found by** an independent tester (a model). Fixed.

**How it showed.** An `act` script started a guest and exited with 1. The agent waited out `act_timeout_s`, and killed the guest.

**Cause.** The guest held the script's pipes, which were let go only after status 0.

**Fix.** They are let go after any exit, and nothing is killed. If something runs on after a failure, the outcome is uncertain unless the scan shows it done. A script
that is cut short, or whose keeper dies, is killed alone if a guest is among its processes.

**Cost.** The keeper lists the processes five times a second.

**Still open.** A process of any name counts as a guest if it has KVM, a tap, vhost, or Xen's or Hyper-V's device open. One with none of these looks like any other child, and dies with a script that is cut short.
Sparing all children would let a hung `ssh` act at any later time. tests/machines/test_harmless_actions.py has an expected failure, and tests/real/machines/test_legacy.py the case of a tap.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `failed_script_has_its_guest_killed` and its control pass.
