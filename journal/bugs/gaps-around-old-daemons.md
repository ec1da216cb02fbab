# Four gaps around old daemons and nova's folders

**Found by** developers (models), who had listed each only as a limit. All are fixed.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The cloud read `complete` beside a VM that has only a folder on shared storage | Scopes did not wait for [such a VM](nova-died-before-the-agent.md) | The cloud and that VM's subnets wait | A folder that nova left behind must be moved away |
| A deleted VM whose id began like such a folder read `unknown` | Hosts reported eight digits | They report twelve. Older agents' marks still count | 14 bytes a folder, from 9. With 20,000 folders, one deleted VM in 14 billion still matches |
| A daemon whose container has neither the host's network nor its name was not found | It passed for a process of another machine | It counts if it has the host's /run, or the sockets of libvirt, Open vSwitch or tgt at their usual paths | A few more calls for each process that matches by name |

**A folder that matches no known VM** keeps the cloud from `complete` too, and the queue names it. Nothing tells it from one that nova left behind, which must now be moved away.
Nothing says which subnet it is on, so none that reaches a host with that folder is `complete`. They stay open, since neutron's records hold its addresses.
While nova is dead, the folder of a newer VM on a silent host has the same effect.

**A container with none of those sockets,** such as a pod, leaves its host unfenced if it has no agent. The hold is refused, since the daemon may serve another cloud.

At first that needed a sign of a container: its own process table, or an engine's control group. Namespaces made by hand had neither, and were passed over,
on the guess that the labs' hosts look the same. The guess was wrong: each lab's host has its own process table. An independent tester (a model) saw that, and the signs were deleted.
Now every daemon that the agent can see, and that has no agent of its own, counts.

**A woken daemon carried out orders that came meanwhile.** Now its agent first looks for unread input in the daemon's TCP, UDP and Unix sockets and its pipes, and for connections
that it has yet to accept. If there is any, or a socket cannot be seen, it wakes no daemon. A reset connection counts, since what came before the reset can still be read.
What the daemons sent each other does not count.

| Option | Outcome |
| --- | --- |
| Empty or close its sockets before SIGCONT | Not built. A lost reply can send nova down a path that cleans up a guest |
| Tell heartbeats from orders | Not built. TLS hides both |
| **Refuse while it has unread input** | First dismissed, because heartbeats are unread input. But nothing else shows that no order waits, and plain `handback` remains |

**Cost.** A daemon that keeps a connection to a broker can hardly be resumed, and must be started anew. An order that a broker still has reaches a new daemon as well as a woken one.
An `exec` script answers for its own `unhold`.

**Tests.** tests/machines/test_unread_orders.py, tests/machines/test_known_gaps.py, and tests/real/machines/test_legacy.py.
