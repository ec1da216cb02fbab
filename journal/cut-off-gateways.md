# When a cut-off gateway lets its agents go

**Problem.** A replica's machine that lost the other replicas still answered its agents' heartbeats, so they stayed until
its gateways' leases ended. Every provision that needed one of them waited 7 s ([many-machines.md](many-machines.md)).

Going early is safe: to agents and store it is the same as the gateway being killed. The risk is a needless storm. On its
own link a gateway sees the same thing in a partition, an election, a restart and overload: no progress.

| Option | Verdict |
| --- | --- |
| A shorter lease | Not built. Leases were already lost behind slow stores at 10x |
| Go once every store has been tried in vain | Not built. Five stores at 1.5 s each take longer than the lease |
| Go if most stores finish no handshake | Not built. A store that is merging or loading finishes none either |
| Agents try a second gateway while they keep the first | Not built. It alone would ride out a cut among all replicas. But it needs a new message and two connections a link, and any long stall would cost every agent a handshake |
| Go if most stores' kernels are silent, and a store in reach has no quorum | Chosen |

A kernel accepts or refuses a connection whatever its store is doing, so only the network or a dead machine makes silence.
A gateway may never have had a path to most stores, so it also waits 2.5 s, which outlasts an election. The same knocks
let a gateway on the large side pass over the cut-off stores, each of which would cost it 1.5 s.

## Measured

`benchmarks.cut_off`: five replicas in network namespaces with two gateways each, a twentieth of Larkspur, 20 provisions a
second. A cell has seeds 1 and 2. Other work overloaded the eight cores throughout. The checker passed all four runs.

| Cut off from the other replicas | Slowest provision before, s | After | All waits added up before, s | After | Gateways that let go before | After |
| --- | --- | --- | --- | --- | --- | --- |
| A follower, for 9 s | 6.9, 6.7 | 3.7, 3.6 | 166, 156 | 97, 80 | 2, 2 | 2, 2 |
| The leader | 7.2, 6.9 | 3.7, 3.2 | 329, 249 | 104, 84 | 2, 2 | 2, 2 |
| The leader and a follower | 6.6, 7.3 | 3.5, 3.5 | 269, 271 | 116, 109 | 4, 4 | 4, 4 |
| All five, for 2 s | 3.1, 3.5 | 3.1, 3.1 | 114, 131 | 114, 114 | 0, 0 | 0, 0 |
| All five, for 3 s | 4.2, 4.5 | 4.5, 4.9 | 186, 216 | 224, 223 | 0, 0 | 9, 9 |
| All five, for 4 s | 6.2, 6.8 | 6.4, 7.1 | 354, 381 | 372, 425 | 0, 0 | 10, 10 |

Only the cut-off machines' gateways let go in the first three rows, though two of them include an election. The second
after the 2.5 s is an idle gateway's wait for its next renewal, and the agents' new sessions.

**The price** is in the last two rows: when all replicas lose each other for 2.5 s to a lease, every agent now dials again.
That cost up to 0.4 s here, and will cost more with a large fleet, which was not measured. One machine losing its peers
seemed the likelier fault.

A drill's `cut_replica` goes through proxies, which accept connections, so it still takes the whole lease. The simulator
and `tests/real/machines/test_gateways.py` take the early way.
