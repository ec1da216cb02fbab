# One hung guest makes a hold hang its host's agent

**Found by** an independent tester (a model). Fixed.

**How it showed.** The QEMU of one guest that is not nova's answers nothing (SIGSTOP here). Its host still reads well. An approved `plan hold` then does not end:
after 120 s `apply` exits 6, the old daemon still runs, the host's healthy guest reads `unknown (unreachable)`, and the hung guest has had a background job for 120 s.

**Promise.** An approved hold pauses the old daemons. One busy guest does not blind its host. Running machines are not disturbed.

**Cause.** `autodestroy._check` calls `migrateToURI2` in the agent itself, with no time limit. libvirt begins a migration job, and then waits for QEMU.

**Fix.** Each guest is asked in a thread, and gets half of `timeout_s`. A query comes before the migration, so a hung QEMU is left with no migration's job.
After two hung guests no more are asked, since each unanswered call keeps one of libvirtd's workers. A guest that gave no answer bars the hold only if
[it may be tied to a daemon](hold-ends-autodestroy-guest.md). A program of its own would gain nothing: killing it does not recall the call.

**Cost.** A hold can take `timeout_s` longer for each of its two checks.

**Test.** tests/real/machines/test_hold_with_a_hung_guest.py. The failing case takes two minutes.
