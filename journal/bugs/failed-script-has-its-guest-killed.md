# A script that fails has its guest killed

**Found by** an independent tester (a model). Fixed.

**How it showed.** An `act` script started a guest and exited with 1. The agent waited out `act_timeout_s`, and killed the guest.

**Cause.** The guest held the script's pipes, which were let go only after status 0.

**Fix.** They are let go after any exit, and nothing is killed. If something runs on after a failure, the outcome is uncertain unless the scan shows it done. A script
that is cut short, or whose keeper dies, is killed alone if a guest is among its processes.

**Cost.** The keeper lists the processes five times a second.

**A monitor that nobody knows.** The children of a script that is cut short are killed only if all are shells or common tools, and none has a guest's device open. Otherwise all are spared, and the outcome is uncertain.
So is that of any script whose keeper dies. The cost is that a hung helper of the site's own runs on, and must be ended by hand.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `failed_script_has_its_guest_killed` and its control pass.
