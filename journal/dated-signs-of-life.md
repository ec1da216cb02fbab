# How is no answer over 10 s old, whatever stalls?

## Problem

The age of an answer was a sum of timers: the pause between scans, 4 s of silence or of an unsaved report, and a lease of 6 s. Each began when a message *arrived*.
Three stories passed 10 s: [a gateway that fails after its host](bugs/change-shows-late.md), [an election or a late renewal](bugs/named-host-shows-late.md), and
[a report that is held up](bugs/unsaved-change-shows-late.md). The worst took 15 s. Two kinds of early warning had been added already.

## Design

A host's *date* is a time before which every change there is committed. At 9.7 s of age the leader logs the host as unreachable, and reads wait for that entry.
**Each sender gives dates by its receiver's clock,** from a reading that it was sent earlier. So a delay can only make them look older.

| From | To | The reading comes in | What holds the date back |
| --- | --- | --- | --- |
| Agent | Gateway | A ping | The last scan, and changes that are in no report yet |
| Gateway | Leader | The answer to a renewal | A report with changes that is not saved |
| Leader | The next leader, in the list of leases | Each replica's heartbeat | |

A date stays true, so it needs no order and no commit. The list names the stale connections, and the ledger only records that. Four rules keep sound hosts reachable:

- A renewal dates a host apart once it lags by 3.45 s. The others' common date then outlasts the lease.
- An agent tells a scan's date at once if it has moved by over 2.2 s. Scans fall due at 0.8 of `poll_s`. The agent asks once a second, so "every 3 s" had really been every 4.
- A new leader inherits the last list's dates.
- If those run out in its first 2 s, it holds reads back until the gateway has renewed.

## Options

| Option | Why not |
| --- | --- |
| Echo a log position, as first planned | Positions are a second apart. It dates the ping and not the scan, and a new leader knows only when an entry reached it |
| Hold all reads while any date is too old | It needs no lists of hosts. But a dead gateway with one lagging host would stop every read for up to 5 s |
| One date for each gateway | One dead host and a stall of 2 s would darken all its neighbours |
| Drop the gateway's 4 s timers | The promise no longer needs them. But roll calls would wait 9.7 s for a dead host. They stay as early notice |
| Count slow scans and actions against the date | A storage pool whose scan takes a minute would never be reachable. They keep their own deadlines, and still add to the age |

None of these was built.

## Cost

`python -m benchmarks.agents --scale 0.15 --agents-per-process 32 --gateways 1`, alternately, on a machine whose load reached 128. In µs a second for each idle agent:

| | Before | After |
| --- | --- | --- |
| The agent | 169, 140, 155 | 167, 156, 166 |
| Its gateway | 72, 64, 66 | 69, 65, 68 |

Those machines keep a journal, and send no more than before. One that must be polled scans up to a third more often, and sends one small message after each scan. That was not measured.
A host whose round trip is over about 6 s can stay reachable only if its machine keeps a journal.

## Tests

The simulator's `delays` seeds hold up reports, renewals and entries. Its `hiccups` seeds fail if an election or a stall within the lease silences a sound host.
Each of the ten rules in `mutations.DATES` was caught within 33 seeds.

## Wrong guesses

- The new leader's patience seemed needless, as no seed caught its removal. It takes a slow election *and* a host that had paused just before.
- More frequent renewals broke a create on a link that is 4.4 s late. The fault was old: the lease lasted 0.2 s in each second, and the leave to begin always came outside it.
  A ping's stamp is now carried forward to when it is sent, and a ping goes ahead of that leave.
- Needless `unknown` reads rose from 25% to 28% over 24 `restores` seeds. No date went stale in any of them. In the two seeds that we traced, the difference lay in a store that read `rolled-back`.
