# Holding a host that returns after the hand-back

**Problem.** A dark host's old daemon was [never held](bugs/returning-host-is-not-held.md), and the repaired database lacks its newer VMs. It may return minutes or weeks later.
Two things then race: the daemon to the control plane, and the agent to the store. Nothing may be stopped without the operator's signature, and the operator is asleep.

**Decision.** With the release, the command signs warrants that name every listed host. The store puts in force those of the hosts that it leaves for later, and the gateway sends one with each ping.
The agent checks it, and holds whatever daemon a scan shows.

| Option | Why not |
| --- | --- |
| Order a `hold` under the release's permit, which allows one | It was the first idea, and would have passed the expected failure. But a command needs a generation, a lease and a fresh signature. A standby has no generation, and a rack that lost power has rebooted, so its agents obey nothing until `epoch renew`. The permit also lapses, and leaves out just the isolated hosts |
| Keep the generation until the last host is back | The store could not stand by or take backups, perhaps for weeks |
| Put the warrant in `Welcome` | A blind agent has no session, and its host is as dark to the repair as one with no network |
| A message of its own | An agent of 0.6.0 could not decode it, and it would need a second one to end it. A ping says how things stand each second, and an old agent skips its last field |
| One warrant with no names | A stolen replica could pause any host that is enrolled later, for ever |
| One warrant for each host, or one for all | 40,000 signatures, or 600 KB in each ping. So each names 16 |
| An expiry | A host that is dark for longer is no safer. What ends a warrant is the host's own memory: a later release, or another store |
| Keep it on the agent's disk | It would help only after an agent's restart while the store is down. And nothing but deleting the agent's state could end it once the store is gone |
| An agent that loses the store holds its daemons, under a signature from standby | Only this would be ahead of the daemon every time. But the host cannot tell a lost database from an outage of Rollcall, so each such outage would stop the healthy cloud's control plane. A hold that no store watches can also freeze a migration |
| The repair shuts the host out | Right where we know the control plane, and OpenStack's repair does it already, by `ERROR`, by deletions dated 2200, and by refusing until neutron's agents are isolated. For a map or tables, nothing says how a daemon reaches its database, or what it makes of a refusal |

**A trap.** neutron's server is stopped for the recovery, and the operator starts it as the control plane. Its host may be left out with `--except`, and a warrant would then freeze the new control plane. So such a host gets none if it answered.

**Another.** A host that returned with its daemon not yet started counted as fenced, and could drop off the list of those left. A host with a warrant now stays on it until a later release.

**Three that an independent tester (a model) found within minutes.** The agent first refused a warrant after any release in that generation. So a host whose batch had been stopped, and which `--again` then left, ran free: the very host that had done harm.
A warrant now has the log position of its signing, and the agent remembers that of its last release, also by a plan.
It also refused one once it had obeyed a later generation, so an `epoch advance` freed every host that was left. Signing them anew with each generation would have touched every command that signs one. The agent now carries its last release from one generation to the next.
And a host whose daemon ran at the signing, as after a reboot, was neither held nor silent, so it went to the scheduler with no watch. It now takes its turn, or is left with a warrant.
It is not held until its turn, since such a daemon may be the control plane that the operator has just started.

## From the hold on

The release came [too late](bugs/host-returns-before-the-release.md): the longest wait of the night, the restore, lies before it.
So a plan that holds every daemon also lists the hosts that do not answer. `approve` signs the same warrants for them, and the store keeps them where it keeps the release's. The agent, the gateway and the snapshot did not change.

An incident may never be handed back, and a dark host can take no step. So `plan unhold` has a step that names no agent's boot, and that the store carries out itself: it ends the warrant.
It is signed, counted, shown and used once like any other. A hold has such steps only when it would otherwise have none, for silent hosts whose daemon was last seen running.
No agent sees the date of these steps or warrants, so the store refuses such a plan once its approval has expired.

| Option | Why not |
| --- | --- |
| A step for every silent host | The number that a script confirms would change, and a command of 0.6.0 would sign and show steps that do nothing. It skips a field that it does not know, and so gets the plan that it always got |
| A warrant for the hosts that the plan holds, too | It would undo the waking of a daemon that leads a migration, and freeze a neutron that the operator starts. So a held host that reboots before the release still waits for `recover`'s next step |
| A hold whenever any host is silent | Every site with no old daemons would get a question that it cannot use |
| An unsigned request that ends a warrant | It lets a daemon run, which only the operator's key may do |

**Three traps, found by reading.** OVN's agent is still on its first reading when the daemons are held, and would have been named as absent in most recoveries. A switch that is connected gets no warrant.
The release spared neutron's server only on a host that had no warrant, so one that had returned in good time would have stayed frozen under `--except`. Only a release's warrant now counts there.
And a warrant can hold a daemon between `recover`'s look and its draft, which then has nothing to do. `recover` now looks again, and goes on.

## What is left

No design can close the first, since the host has had no news. [The manual](../docs/handback.md#hosts-that-are-left-for-later) lists them.

- From the return of the network until the agent has dialled, had its ping and ended a scan. The same holds for as long as the daemon has a way to the control plane and the agent has none to the store.
- A hold that the agent refuses, lest it harm a guest.
- A host that is on no list, and so on no warrant. It cannot be told from a new one.
- A warrant has no last call for [a migration that its daemon leads between two other hosts](bugs/hold-freezes-migrating-guest.md), as a plan's hold has. OpenStack's daemons lead none.
