# Flights, traces and the order of reads

## The problem

Up to 0.3.0, any end of a VM's row closed its migration unless a special case showed the end to be that of something
else ([claims-and-verdicts.md](claims-and-verdicts.md)). Four estates on real processes showed the cost: a deleted copy,
an earlier stay under the same id, a second departure told by a restarted agent, and a VM on no host at the order each
read `absent` while the VM lived. The first three also had its volume attached twice. In a fifth, a round trip between
two reports left a deleted VM `moving` for good, and in a sixth a slow host's row became `live` again.

## Flights

| Option | Result |
| --- | --- |
| More special cases on ended rows (0.3.0) | Rows are a net difference, so no case can see a round trip, or tell a second departure from a repeat |
| Compare the numbers of departures and arrivals (not built) | A VM born in view on A, that goes to B and leaves B, has two of each. It would read as landed |
| Match each departure with an arrival, pair by pair (not built) | The same VM closes a circle: A's departure takes B's stay, and B's takes A's |
| **Chosen:** look for an order of the stays in which every departure is followed by its own arrival | Right in all six estates, and in the histories of `tests/ledger/test_moves.py` |

Agents tell *passages* beside the difference of rows, and the ledger folds them into *stays*. Those live apart from the
rows, so trimming history changes no flight, and a first report with no passage costs nothing. The search tries the
likeliest order first, and gives up after 2,000 steps with too many flights open, never too few. Finished flights are
dropped from 16 stays on.

A repeated departure only leaves a flight open, but a repeated arrival would close one wrongly. So each passage has a
mark: its number in the machine's journal, or else the process and its version. Without a number or a migration id, a
departure that a restarted agent repeats counts again, and the VM needs `abandon` once it has been deleted.

Two first guesses were wrong.

- Finished flights were dropped at any length. If that fell between an arrival and its departure, the wrong one of two
  current stays was used up, and 6 of 10 random itineraries of 60 moves left a deleted VM `moving`. Now it happens while
  the VM rests on one host. That was still too early in seed 70001077: one host's backlog looked like rest, and arrivals were
  dropped before another host had told of their departures. An arrival that has served no departure now holds the trimming
  back until every hypervisor has answered a later call, or until there are more than 32 stays.
- An arrival had to end with a cause even if it named its migration. The simulator left deleted VMs `moving` in at least
  3 of its first 78 seeds. A stay with the id is no copy, however it ends.

An `exec` script that lists one departure in two runs now opens two flights. Taking the second for a repeat would be wrong
if the VM had been made again there and left in between, so it counts, up to a bound: see [second-reading.md](second-reading.md).

What remains: without ids, a second VM that starts under the same id, in view and with no roll call to put its end before
the departure, has the same reports as an arrival. [copies-and-counts.md](copies-and-counts.md) narrows that.

## Traces

The rule is asked when a verdict would be `absent` or `reserved`, so a live row pays nothing. Scopes and bulk answers need
the whole set. That is a join from the backup's unreported VMs to bindings and exports, kept until rows change. Only VMs
with a history get a Python call.

A plan of its own for traces was considered. `plan leftovers` has removed these records in every release, and a cloud whose
old controller died while deleting has many. So it keeps them, and each such step names its VM. A binding to a port that
nothing else names is no trace: there is no VM to keep unknown, and the address stays `reserved`.

A binding that has been removed stays a trace until the hypervisors have answered a later call. Its VM may have arrived just
before, on a host that has yet to say so.

### Latecomers

One export serves every VM on its client. In `losses` 2009 a VM left with no cause, and its only trace was an export of a
multi-attach volume. Another VM then attached the volume on that host. The export passed for explained, and the first VM
read `absent` while it was on its way.

| Option | Result |
| --- | --- |
| Every export of a former volume is a trace (not built) | A VM that was deleted before the order never reads `absent` once its volume has another user |
| Only attachments older than the departure explain an export (not built) | The same, whenever its volume is given to a new VM |
| **Chosen:** the same, but only for exports that may be older than the departure | Right in `tests/sim/test_latecomers.py` |

A volume is exported before its VM leaves. So an export that its node lacked at a roll call after the departure was made for
someone else, and any attachment explains it. For that, each report's provenance now keeps the last call that its host had
answered. An older export needs an attachment that came before the departure. One that has ended still counts if every
hypervisor had answered by then, so a VM that was proven absent stays so when the export passes to its next user. History
keeps such rows. A volume that cannot be shared did not go along if another VM has had it since before the departure.

Nobody saw the attachments in a host's first report begin. They explain an export for a VM that left before the order, as
nothing could tell them from older ones. The price of the rule is an `abandon` for a deleted VM whose leftover export is taken
over before anyone removes it.

## Never backwards

A row counts once its host has answered a call later than the end of every other host's row. On paper, each exemption
for the ordinary move had a history with a slow destination that broke it. So there is none, and the planner
calls the destination within 0.25 s.

Which row to *show* took three tries against the simulator.

| Shown | Seeds in which a read went back |
| --- | --- |
| The row whose host answered the latest call | 2 of 78. The source's departure often arrives before the destination has answered anything |
| A stay replaces the one before only if it was seen after that began; current rows first | 3 of 122: trimming dropped a stay's first row, the lobby put answers ahead of rows, and a journal was told again. Then 2 more in another run, from quick returns |
| **Chosen:** the same, with those three mended and no preference for current rows | 1 of 315, where trimming left only a retired host's older row. History now keeps the row that is shown for as long as any other remains. Then none of 70 more |

Three rarer ways back took thousands of seeds to find.

- A VM left a host and came back between two of its reports, so the old row stood for a new stay and was shown again. Another
  host then told of a stay in between, which passed for later than that row (seed 70005389). A row that has outlasted a later
  one now gives way only to one that was seen after it ended, or after being told.
- Trimming dropped a stay that was not shown, but which led from an earlier stay to the one that was. Rules for which
  rows to keep had now failed three times, so history works out what would be shown afterwards, and keeps the rows if that differs.
- A retired agent came back under a new source and repeated its journal, after history had forgotten the VM. A deleted VM
  then read `moving` on its old host. The new source now inherits how far the journal had been heard. For a departure
  that it had never told, itineraries outlast their rows beside a retired host, as they do beside a silent one.

## What it costs on the Larkspur preset

`python -m benchmarks.flights ESTATE`, on a 32-core machine that was busy with other work.

| | With r07 dark | With every rack |
| --- | --- | --- |
| VMs deleted since the backup that read `absent` | None, as before | All 6,000, with no decision |
| VMs that traces hold | 8, which are in the dark rack and so were `unknown` already | None |
| One search for traces | 40 ms; the first takes 100 ms | 20 ms |

A migration costs a roll call of one host, for which its VM reads `moving`. Applying and judging its two reports, one at
a time, takes 1.9 ms with the benchmark's own encoding. A `retire` now leaves one `abandon` for each VM that had come to
that host by a migration with no id.
