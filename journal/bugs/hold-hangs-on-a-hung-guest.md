# One hung guest makes a hold hang its host's agent

**Found by** an independent tester (a model). Open.

**How it showed.** The QEMU of one guest that is not nova's answers nothing (SIGSTOP here). Its host still reads well. An approved `plan hold` then does not end:
after 120 s `apply` exits 6, the old daemon still runs, the host's healthy guest reads `unknown (unreachable)`, and the hung guest has had a background job for 120 s.

**Promise.** An approved hold pauses the old daemons. One busy guest does not blind its host. Running machines are not disturbed.

**Cause.** `autodestroy._check` calls `migrateToURI2` in the agent itself, with no time limit. libvirt begins a migration job, and then waits for QEMU.

**A fix to try.** Make the probe in a program of its own, with a time limit. Name a guest that does not answer, and let the operator hold all the same.

**Test.** tests/real/machines/test_hold_with_a_hung_guest.py. The failing case takes two minutes.
