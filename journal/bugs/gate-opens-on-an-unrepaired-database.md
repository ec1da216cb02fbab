# After a second loss, a hand-back opened neutron's gate on an unrepaired database

**Found by** an independent tester (a model), in one run on real OpenStack. Fixed.

**How it showed.** The command was killed during the release. The database was lost again, a gate was started, and the bare dump was restored. `handback --repair` was run again, and the gate opened on a database that lacked six running VMs' ports.
What neutron then does was not measured. Further batches would have been released onto that database too.

**Cause.** The command looked for the repair's stamp once, and only if it had a release to sign.

**A first fix fell short.** With `--repair` it always looked. But `recover` resumes it without one, and a command that lives through the loss never starts again.

**Fix.** The release is signed with its stamps, which the store keeps. The command looks for them as it starts, before each invitation, before it puts a host in service, before each word that could let a batch begin or pass, and every two seconds.
With no control plane there are no such words, so the store waits for one on the stamps before each further batch. A database that answers without them stops the release. One that does not answer only makes it wait.

| Option | Why not |
| --- | --- |
| The stamp in the store's copy of the verdict | Only `recover` leaves that copy, and `--backup` has no verdict |
| The repair's stamp alone | The same repair, applied to a second restore, has it too. That database lacks the scheduler's marks, and all that customers have made since. So under OpenStack the release leaves a stamp of its own, in the database that the gate opens on |
| The scheduler's marks as the stamp | They go as hosts pass, and neutron's may be the last |
| Keep the stamps unsigned | They go into SQL under the operator's login, so a stolen replica could run its own |
| Stop the release when a resumed command finds no stamp | It may only have been given the wrong server |

**Not covered.** A map's database has only the repair's stamp, since the command may not be allowed to write there. One that was reloaded from tables has none, so its release goes on after a second loss. That is an expected failure in tests/handback/test_command.py.

**Also fixed.** A command that was killed after the store had returned to standby left its invitation, and the twins of the gate's workers, in `ovn_hash_ring`. The next one saw nothing to do.
The release's own stamp is now removed last, so the next command knows that it must finish. If none is ever run, the rows do nothing, and neutron's own cleaning of the ring removes them by their age.

**Tests.** tests/handback/test_second_loss.py, `test_a_release_goes_on_only_with_the_repaired_databases` in test_command.py, and tests/real/machines/test_parking.py.
