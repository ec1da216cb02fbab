# When may a restarted replica count without a quorum to readmit it?

## Problem

A restarted replica [cannot know that its disk is current](rejoin-and-cold-start.md), so it waits for a quorum to readmit it. An independent tester (a model) lost a site with two
of five replicas, and restarted a third cleanly. Everything stopped until `override --accept-data-loss`, although no disk had lost anything.

## Options

| Option | Verdict |
| --- | --- |
| Trust the disk if the kernel's boot id is the same | Unsafe. `data` can be restored within one boot |
| A file that a clean stop leaves in `data` | Unsafe. A copy of `data` has it too |
| A marker in memory, written at a clean stop | Safe, but a crash or the supervisor's restart of the log would still stop the store |
| A marker of what is *synced* | Unsafe, on paper. Replicas also vote and acknowledge from memory, and a quorum counts that |
| **A marker of all that is in memory, written before each send** | Chosen. It costs one digest, copied to a mapped file in tmpfs, for each flush. A plain write could be cut short by a limit on file sizes |
| Resume whenever the marker fits | Not chosen. A restart of every replica would no longer be a cold start, on which eras and upgrades rest. The log would be safe, but much above it would have to be argued anew |

## The rule

Before a flush sends anything, the driver writes a digest of the boot id, the replica's `State` (term, vote, members, overrides, cold starts), its log's last stamp and index, and the version in its
members file. It does so only if the replica has rejoined, or is itself intact. Otherwise it voids the marker.

A new process reads the marker and voids it before it opens the disk. It is *intact* if the disk gives the same digest. An intact replica resumes, and so counts as one that stayed up, if:

- it hears a voter that stayed up, and whose disk works;
- those present can form neither a running quorum that can write nor a cold start; and
- after three heartbeats, no peer has caught its disk as older than a later process's.

## Why it is safe

The claim is that a resumed replica cannot be told from one that paused, lost some messages and gave up the lead. The log already survives that.

1. Every vote, acknowledgement and `Hello` is a function of the term, the vote, the members and the log. The marker was written before any of them left.
2. A stamp and an index name one whole log. So equal digests mean that the disk, which is synced when it is opened, has exactly what the last message may have vouched for. A write that was still
   queued makes them differ, and then nothing changes from before.
3. The last process had rejoined, or was intact itself. By induction it had all that earlier processes promised.
4. No process of that replica has run in between. The marker is named by the site and the replica's number, not by a folder, and every start voids it. So it is no use to put the right disk back after a run on an old one.
5. What is only in memory is safe to lose. The commit index is learnt again. A former leader has its own vote, and can lead only in a later term. Leases are the leader's table, and a new leader
   waits out all that it may have inherited. With no list in memory, it takes every host's date as unknown.

A failed `fsync` ends the process with an error, which voids the marker. So does a full disk, for as long as it lasts.

**One new assumption.** Step 4 holds within one kernel. If a replica runs on another machine and is then started again on the first, which never rebooted, the first one's marker still fits its old disk.
Any peer that heard the other machine catches that, since it remembers how much each process had saved. A loss needs every survivor to have missed that whole stay. It is part of the second assumption in the manual.

It was looked at again, in the hope of doing without it.

| Option | Verdict |
| --- | --- |
| A marker that lapses after a minute | It only makes the move less likely, and a longer stop would need an override again |
| Resume only if a majority's worth of others have heard the last process, and none since | A replica can rejoin through the leader alone, so those others need never have heard the later process |
| Resume only if no log among a majority has a rejoin of this replica beyond its own end | Sound for a rejoin under a running quorum, which is on a majority of the *others*. But the disk, snapshots and each `Hello` must carry those positions. And a cold start's rejoin counts the replica itself, so it may be on one log fewer, and the assumption would stay for that |

None was built.

## Evidence

`tests/log/resuming.py` adds markers, long pauses of a minority and restarts of processes, with disks swapped at those restarts, to the plain chaos and to the changes of members and spares.
In 240 fresh seeds, from 9100000, replicas resumed 99 times and no promise was broken. With a marker that names nothing, it loses a committed entry. `tests/log/test_resuming.py` has the scripted cases, and real processes stopped under load.

In the tester's story the gap in reads went from "until a person acts" to 3.4 s, and none of 247 provisions failed. That was one run, with the wait at 0.5 s and other tests on the same three cores. It includes stopping and starting the server.

**A wrong turn.** The first run of the chaos lost an entry in seed 17. The new fault had the same name as a method of the overrides' chaos, and so spoiled a majority of disks there. No replica had resumed.

**Another.** At first a hung disk counted towards that quorum. One replica then resumed beside a hung leader, which ruled out a cold start, and the third never resumed.

**Not covered.** The whole system's simulator treats every kill as a reboot, so only the log's own simulation and real processes run with markers. A container that restarts loses /dev/shm, and waits as before.
