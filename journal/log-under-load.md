# Keeping the log's leader under load

**Problem.** Writes must resume well within a second of a leader's death, yet a storm of reports on a saturated machine
must cause no election. One timeout cannot do both.

**Choice.** The timeout is long (1.5 s), and a connection's reset is a hint to stand at once. A wrong hint is harmless,
because the others refuse the pre-vote. Survivors stand in turn, so as not to split the vote. Time is counted in ticks
of at most 0.1 s, so a process that was itself stalled blames nobody. Heartbeats have their own connection and are
answered without waiting for the disk.

Measured with `python -m benchmarks.log`, three replicas on loopback, on a 32-core machine that was busy with other work:

- Writes resumed 0.03 to 0.17 s after a kill (nine kills).
- With the three processes pinned to three cores beside 60 busy loops, a 30 MB storm took 2.1 s in one term. Small
  commits slowed to a median of 21 ms and a p99 of 440 ms. That is the scheduler's queue, so simulated agents that
  share a machine with the log should run at a lower priority.

## The largest entry never committed

A 128 MiB proposal deposed its leader three times out of three: encoding and encrypting it for two followers in one
turn of the loop outlasted the timeout. The separate connection did not help, as the loop itself was stalled. Now a
connection encrypts 256 KiB at a time and 2 MiB a turn, and encodes a message only when its turn comes. The same entry
commits in 3.4 s, in one term.

It came back as a test that timed out once, with eight workers on two cores. Slicing had paced the encryption, but the
leader still copied the whole entry three times in one turn: to decode it, and to encode it for each follower. The disk
thread's copies held the interpreter too. With two clusters and 14 busy loops on two cores, the leader's loop stalled for
2.0 s and the followers' for 1.3 to 1.8 s. A link is dropped after 1.6 s of silence, and a forwarded proposal with it.
Those two runs still committed, so the stall was reproduced and the timeout was not.

Now a large frame arrives in a mapping of its own, entries are views of it, and they are sent, checksummed and written in
slices. The longest stall in the same setting was 0.26 to 0.37 s, though the entry took 29 s to commit instead of 23 s.
Splitting large entries into several messages would have been simpler, but the bytes on the wire had to stay the same
for replicas that are upgraded one at a time.

## Guesses that gained nothing

| Guess | Result |
| --- | --- |
| Smaller TLS writes raise throughput | 400 MB took 2.4 to 2.9 s whole, 2.4 to 2.7 s in 64 KiB slices, 2.5 to 3.0 s in 256 KiB slices |
| Page faults from malloc's mmap threshold matter | 1,000 MB took 6.6 s with the thresholds raised, against 6.1 s |
| Preallocated segments and fdatasync cut latency | 0.10 to 0.13 ms a sync against 0.17 ms, in a commit of about 2 ms. Not worth a second kind of tail |

The leader's one loop is the limit, at about 150 MB/s with two followers. TLS and socket writes lead its profile.

## A hang in the real-process fault test

The five-replica run once waited for ever. The replica's own log showed why: a read had reached a fresh link just ahead
of the subscription, and the log closed the link for it. Such a request is now dropped, like any that comes too early.

## Each sickness and its timer

| Fault | What happens |
| --- | --- |
| A full disk | The replica acknowledges nothing. A leader hands over at once |
| A disk that finishes nothing for 5 s | The same. A leader hands over if the others' disks work |
| A `credentials` folder that hangs or cannot take a change of members | The replica serves on, but cannot rejoin after a restart. A change waits for a quorum's folders |
| A link that passes heartbeats but no entries | A leader hands over after 5 s, and 1 s more for each MiB on its way. A follower reports it after 10 s |
| A clock that is before its certificate begins | Its log takes part, also in a cold start. Its API, gateways and enrolment refuse everyone. The others' notices name a clock that is hours off |
| A certificate that is expired, revoked or foreign, or a clock by which the others' have expired | It is kept out, and a cold start waits for it. The others say why |
| A log process that hangs | The others go on as if it were silent. After 3 s its API says that it does not serve |
| A store process that hangs, or cannot load the data | A leader hands over after 3 s. The replica stands last in elections |
