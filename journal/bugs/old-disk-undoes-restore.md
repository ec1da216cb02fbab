# One old disk undid a restore

**Found by** an independent tester (a model). Fixed.

**How it showed.** After a restore onto empty disks, one disk from before won a cold start. The two good replicas set aside all that was acknowledged since.

**Cause.** With no log to go by, the new history went on one term above the snapshot's, so below the history that it replaced.

**Fix.** A restore saves the clock's term, as an override does, so the first election is above every earlier one. The restored entry keeps
its low term, so a replica that knew the present still wins that election. A restore is refused if the clock is years off.

**What lost.** Giving the restored entry the clock's term would let the last replica restored win, even one that had lost its revocations.

**Tests.** tests/log/test_recoveries.py. It first passed without the fix: messages of the dead processes, still on their way, told of the old term.
The tester's script and its control now pass.

## With clocks that are behind

That fix rested on clocks. The old disk still won if they were behind the time of its own last restore.

**Fix.** The first leader after a restore records it among the log's overrides, with all that the voters' old logs had. A log gives way only
to one that knows of its last override, so two restores that know nothing of each other are rivals. If the clocks and a majority of the
disks agree, the store goes on by itself. Otherwise it waits for `--keep-this-history`.

**What lost.** Letting the majority always win needs no operator, and is right within the promise. But one old disk with wrong clocks looks
exactly like two old disks with right ones, which seems likelier, and there it would lose what the clocks alone had kept.

**Cost.** That wait. A voter that a restore missed, and that went through an earlier one, now holds the store up until it is restored too.

**Test.** tests/log/test_restore_with_slow_clocks.py. It had asked that the store serve by itself with clocks behind. It now asks that it
wait and name the command, and then that every replica has the entry. It also has the cases with two old disks.
tests/outsider/test_two_restores.py has one of those on real processes.
