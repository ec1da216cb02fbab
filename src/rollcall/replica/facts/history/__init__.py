"""All that the store knows of the history that it may have lost. No other package changes `State.history`.

When all replicas start at once, every disk may be an old copy, and the store cannot tell that from a power cut. A lost
history may have served requests, taken back a host, or given a host an order that is yet to land. Only agents remember
it. So each such cold start begins an *era*, and what a lost history could have undone waits for some agents' word.

| Module | Asks | Until then |
| --- | --- | --- |
| `eras` | Nobody. It begins an era, and ends the last one's jobs | |
| `guarantors` | The hosts that were in service: was a caller's own VM id used? | Such an id needs every hypervisor |
| `majority` | Half of the listed hypervisors, for a copy from before the rebuild, which has no guarantors | The same |
| `suspension` | Both: was a host taken back that is attested, retired or off the roster? | Those words do not count |
| `losses` | Each agent: has it obeyed another history, or forgotten its orders? | What it may yet do is held |

`state` has what is stored, and `facts.check` its invariants. The rules only read it.
"""
