# Keeping the drill from slowing what it times

**Problem.** One machine plays 4,200 others and the store, and the drill also has to watch. Each time that it got in the
store's way, the store looked slow or fell over. All figures are from a 32-core machine that other work was loading
heavily, so they show causes, not speed.

| What we saw at Larkspur's size | Cause | Change |
| --- | --- | --- |
| Forking 4,200 agents took 31 s | One parent forks about 350 processes a second, and fewer under load | Up to one parent per four cores: 13 s, and 8 s to connected in a later run |
| Settled after 110 s, with "can't start new thread" | Each agent had five threads, because uvloop resolves even numeric addresses in a pool. All processes shared one scheduling group with the machine's other work, so the low-priority agents starved. All agents wrote one log file | Sockets are bound by hand, each child leads its own session, and each process has its own log. The three went in together; the next run settled after 12 s |
| On two cores the stores were busy before the order | py-spy put 84% of a store's samples in `status`, which walked every host and was polled every 75 ms. Half of the drill's own samples were in `stat` calls on journals | `status` is polled fast only once the backup and every reachable agent's report are acknowledged, since it cannot be settled sooner. The leader is followed through the cheap `replica` call. The journals are looked at last |
| An election took 6 s, and 2,500 processes waited for the disk | The disk was saturated, with 1,700 discards a second. Each drill wrote and later deleted about 50,000 small files there, nearly all its own bookkeeping | Only the replicas' data and the agents' state stay on the disk. The drill syncs before the order |

A lower I/O priority for the agents was written and taken out unmeasured: the disk's scheduler ignores levels within a
class, and the idle class could hold an agent's fsync for 10 s.

**A figure that flattered.** "Settled again 0.08 s after the leader was killed" was true by the API, because the store
lists a dead gateway's agents as covered until its lease ends. A recovery now also needs every reachable agent to have a
report acknowledged on the connection that it has now.

That still flattered: an agent that had not yet noticed counted as in session, and the drill covered the gap by not looking
for 0.3 s. A starved agent takes longer, and one whose gateway is paused or cut off takes seconds. Three cures were weighed.
A longer blind time hides every recovery that is quicker. Waiting for each agent's next ping adds up to a second to the
figure, and a cut-off gateway goes on pinging. The third was built: look at once, but let the sighting stand only when each
reachable agent holds a lease that ends over one lease period after the fault, which only a renewal after the fault can
give. If an agent loses its session first, the sighting is withdrawn. The proof comes a second or two late, and the figure
does not include that wait. Starting a replica at Larkspur's size now reads 0.11 s, where 0.3 s was the floor.

**Ending.** The first version waited for 2.5 s of calm and trusted the store to call a round by itself. It now orders a
roll call, and repeats until one changes nothing and the export was taken with nothing changing around it.

**Open.** Larkspur's size on two shared cores did not settle in any attempt. Each time the gateways lost their leases and
dropped every agent, and the handshakes began again.

## A paused gateway that nobody used

The test that pauses a gateway and expects a recovery of over 2 s once measured 0.017 s. No agent had logged an outage: each
picks its gateway at random, and with seven agents and three gateways the paused one is idle in one run of 17. The figure
was right. The test now has 40 agents, with the same fault and limit. It measured 2.9 to 3.3 s in four runs, and 0.009 s
with the withdrawal of early sightings taken out.
