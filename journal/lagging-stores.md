# Lagging stores

**Problem.** A soak on starved cores counted 15 wrong reads, and kept no details. We guessed that its check was at fault
for allowing only 10 s of lag. But a read waits for its replica to catch up, so lag alone should make no answer stale.

**Reproducing it.** At a twentieth of Larkspur, stopping one store for all but 2 ms in every 600 gave no wrong read. Nor did
one core for everything, where the soak ran out of idle VMs first. What did was to make one ledger as slow as a large,
starved one, by a sleep of 50 ms before each entry, under
`python -m benchmarks.soak --scale 0.05 --minutes 1 --changes 40 --provisions 0 --reads 100`:

| Slow store | Wrong reads of 6,000, before | After | `unreachable` after |
| --- | --- | --- | --- |
| A follower's | 453 | 0 | 1,173 |
| The leader's | 304 | 0 | 1,163 |
| All three | 0 | 0 | 0 |
| None | Not run | 0 | 0 |

Each figure is one run. Deleted VMs read `live` at a replica that was up to date. We cannot show that the first 15 had
this cause, only that it fits.

**Cause.** A gateway hears that a report is saved from the store that it is attached to. While that store lags, the agent
holds its next report and the gateway's window stays shut. But the lagging store proposes renewals at once, and the other
replicas apply them, so there the hosts stayed reachable. Only a wait for a turn or a slot counted as being behind, and
even that warning, like the news of a silent host, queued behind the shut window.

| Way | Why not |
| --- | --- |
| Stop renewing while behind | Every agent would need a new session, which is a second storm just when the store is slow |
| A flag in the renewal | Replicas of two versions would apply it differently during an upgrade |
| Any report unsaved for 4 s makes its host quiet, and a copy of the warning overtakes the queue | Chosen. No format changes, and hosts with no news stay reachable |

We built only the third. Baselines are exempt while the gateway holds its lease, or a rebuild would stop waiting for hosts
whose first report is merely queued.

That left a gateway with its lagging store, and a warning behind whatever was in the log. Warnings now travel
[with renewals](lease-lane.md), and gateways [leave a slow store](pacing.md).
