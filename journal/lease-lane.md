# Renewals outside the log

**Problem.** A gateway's renewal was a log entry, relayed by the store's thread. It waited behind reports on the gateway's
link, in that thread, in the log, and in the thread again. So a busy store looked dead. At ten times Larkspur on separate
machines, 0.3.0's gateways changed store 70 times and sent their batches again each time. One slow report cost every lease.
Halving windows, overtaking batches and a rule for replaying stores had each been added to soften that.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Urgent entries that overtake bulk | They still wait for a sync, and for the rules thread to apply them and answer |
| The leader's log keeps the table, names the lapsed in its read indexes, and the store proposes an expiry | An expiry can commit in a later term, after a new leader has renewed that lease. And a hung store ends no lease |
| Reads overlay an expiry that is not logged | After an election the lease is back, so a host would read unreachable and then live with no new evidence |
| The leader's log keeps the table, and itself logs who holds a lease | Chosen |

## What the choice needed

- **A new leader does not know who was expired.** Names are opaque to it, so it would confirm a gateway that the ledger has
  dropped. Each confirmation says since which entry the leader has counted that name. The gateway uses it only beside a feed
  of the same term that has got that far.
- **An idle log must still grow.** Renewal entries were what told an agent that a restored copy was old. Without them, a copy
  of an idle store holds every position that agents remember. So the list is logged every second, changed or not.
- **Renewals no longer prove that reports get through.** A stuck path for batches used to end the lease, and so kept the 10 s
  bound. Now the renewal names the hosts whose news is held up, and reads wait for that entry. It carries the number of the
  item that will say the same in turn, so that a late copy cannot silence a host that has spoken since.
- **Nor do they prove that a batch was lost.** A small probe follows the batches instead.

Each of the first three, the quorum, and the wait of reads has an incident in `tests/sim/test_musts.py` that breaks a promise
once the rule is taken out. Random seeds stall the rules thread or the batches on one replica or all.

## Measured

`benchmarks.store_share` at Larkspur's size, three replicas on one 32-core machine that other work kept at a load of 20 to 70.
In some thirty runs the slowest renewal of a run took 3 to 128 ms, while the rules thread took steps of up to 1 s and reads
waited up to 3.4 s. In the simulator, 30 s in which no store applies anything cost no lease, session or election.

**A wrong guess.** We took a renewal's silence to mean a fault, never load. On 200 machines at ten times Larkspur, the agents
saturated the tunnel between the machines, and every gateway changed store, which only added handshakes. A front that still
hears its leader now says so, and its gateways wait longer. The gain of that alone was not measured.

**Not done.** Renewals have their own connections, but share an event loop with bulk in the gateway, the front and the log.
Each of those handles bulk in bounded turns, and the figures above include that wait.
