# The finished store on separate machines, in three sites

**The question.** On 32 cores the simulated agents of ten times Larkspur alone take 16 s, and all replicas share one disk and no network.
So one machine cannot show how long this release needs from the order until it has settled, at 1x and 10x, from nothing and from a standby.
Nor can it show whether every answer stays right when a site's two replicas are cut off at the peak of the storm, and 16,800 agents dial the rest over real links.

The smallest fleet for that has five 8-core replicas, a conductor, a checker, and 200 one-core machines for the agents, since over 200 agents to a core miss heartbeats.

## The runs

All are of c9898131, on the same machines, with 20 ms between sites and fresh seeds. The checker found every promise kept in each.

| Run | Seed | Script | Backup read; saved, s | First provision, s | Settled, s |
| --- | --- | --- | --- | --- | --- |
| 1x, the machines' first run | 841969 | `default:seconds=10` | 1.0; 2.2 | 2.5 | 2.66 |
| 10x | 897820 | `default:seconds=25` | 6.4; 13.5 | 15.8 | 17.13 |
| 10x, two replicas cut off | 780961 | `default:seconds=45` | 4.8; 14.1 | 17.4 | 17.76 |

The cut took effect between 4.7 and 7.5 s, and lasted 50 s. Only the site's replicas were cut off, so its agents went on to the other three.
The two runs at 10x differ by less than runs of one version usually do. Earlier code took 16.1 s in three sites and 20.6 s in one, on other machines, so no gain is shown either.

We did not go to 1,000 machines. The backup, which needs no agent, was saved 7 to 9 s after it was read, which suggests that the store sets the time.
A run from a standby was prepared, and not made.
