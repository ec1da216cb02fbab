# A standby: what it forgets, and how it foretells a rebuild

**The problem.** An independent tester (a model) ran `rebuild --observe` beside a live cloud. Twenty VMs came and went, and read `unknown`
for good. Nothing said whether a rebuild would work, since a store that fences nobody calls every scope blocked.

## The backup

Observing drops the old backup when the new one is named. For a nightly job that leaves a window with no backup, and the job's machine may be
lost with the database. So a standby keeps the new parts apart, and swaps in one entry. The cost is one long step each night, which is harmless
while nothing is provisioned. The job also goes on after the loss, and would upload a dump of the emptied database. Hence the refusal of a backup
that lacks half of what both the last one and the agents have.

## The cut

Ageing and drift need one moment: all that happened before it, the backup should know.

| Option | Why not |
| --- | --- |
| The files' date | That is when the dump ended. At Larkspur's 3,600 changes a day, a dump of five minutes would give about 12 false differences each night |
| That date less an hour | A guess, and a copy that resets the date defeats it |
| A fixed age, such as a week | It forgets what was made since the last backup just when the backup job is broken |
| **When an earlier backup arrived** | Chosen. It is a log position. The dates only pass over arrivals that came after this backup was taken |

These were weighed, not built. The cost of the choice is that a rogue VM counts only after one to two days. Until then it is listed as recent.

## What is forgotten

The usual sweep keeps each used address until a `release`, so in a year every subnet would fill. A standby drops a resource once it ended
before the cut and the backup lacks it. A rebuild then knows as much of it as a new store would. It still keeps what is in the air or has a
trace, what belonged to a VM that the backup has and no host does, and what left with no cause before a silent host's next answer.

Words age too, and that was the part I first missed. An attestation, a confirmed roster, a release or a volume's kind would be months old
on the day, so a standby [neither takes nor keeps them](bugs/words-outlast-the-hand-back.md). It takes `retire`, which lapses if a later backup
puts a VM on that host, and `abandon`, which lapses if the VM turns up.

## The forecast

One option was to let reports count in standby, so that reads say `absent` and scopes `open`. But every grant rests on that same switch, and
beside a live nova no absence is proven. A second was a query with rules of its own, which would drift from the real ones. The chosen one forks,
records the rebuild's effects in the child, and asks the usual census and scopes. It plays the runbook's routine steps too, and names them:
without `roster confirm` most real clouds would read blocked all year.

On 30 seeded clouds with faults it gives the states that the rebuild then gives, and blocks just the subnets that then refuse a VM. It cannot foresee an
agent that reports but would decline the generation, or a hold that is offered and then fails.

OpenStack's trial uses that child's export. Its `repair.sql` stops without `verify`'s word, and `verify` gives that only with the signing key and a
fenced store. Beside a living OpenStack the first drift report called the DHCP servers' ports rogue: a converted dump has only their addresses.

## A year

`python -m benchmarks.standby_year` plays days as fast as it can on three real replicas. Its first run, at a twentieth of Larkspur, gained 21 MiB a night.
The test of rows and snapshots had passed. `Joins` was in a reference cycle with its own cache, the store freezes its objects, and so every replaced
backup's columns stayed. With that cycle broken, the median of a replica went from 444 MiB in the first 40 days to 450 MiB in the last of 160.

| Run, on a busy machine | A replica's memory | Its disk | Forecast against the rebuild |
| --- | --- | --- | --- |
| 365 days at a twentieth | Medians by quarter of 451, 455, 456 and 458 MiB; the others within 5 | 23 to 87 MiB after the first weeks, with no trend | Equal in every count |
| 8 days at full size | 1,245 to 1,737 MiB | 109 to 328 MiB, and still rising on one | 4,510 reserved addresses too many |
| 4 days at full size | 1,292 to 1,649 MiB | 109 to 207 MiB | Equal in every count |

The second run took its forecast while the night's sweep could still be forgetting, so the benchmark now waits for that. No day's churn counted as drift.
The longest step at full size was 0.67 s. A day there takes 25 s, and the whole year has not been run. The cause of the last 2 MiB a quarter is not known.
