# Four gaps around old daemons and nova's folders

**Found by** developers (models), who had listed each only as a limit. All are fixed, but for one kind of container.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The cloud read `complete` beside a VM that has only a folder on shared storage | Scopes did not wait for [such a VM](nova-died-before-the-agent.md) | The cloud and that VM's subnets wait | A folder that nova left behind must be moved away |
| A deleted VM whose id began like such a folder read `unknown` | Hosts reported eight digits | They report twelve. Older agents' marks still count | 14 bytes a folder, from 9. With 20,000 folders, one deleted VM in 14 billion still matches |
| A daemon whose container has neither the host's network nor its name was not found | It passed for a process of another machine | It counts if it has the host's /run, or the sockets of libvirt, Open vSwitch or tgt at their usual paths | A few more calls for each process that matches by name |

**A folder that matches no known VM** keeps the cloud from `complete` too, and the queue names it. Nothing tells it from one that nova left behind, which must now be moved away.
Nothing says which subnet it is on, so none that reaches a host with that folder is `complete`. They stay open, since neutron's records hold its addresses.
While nova is dead, the folder of a newer VM on a silent host has the same effect.

**A container with none of those sockets,** such as a pod, leaves its host unfenced if it has its own process table and no agent. The hold is refused, since the daemon may serve another cloud.
One that shares the host's process table shows by its control group, which Docker, Podman, containerd and CRI-O name after the container's id.
That was tested with the text of such groups, and not under an engine.

**Still open:** such namespaces made by hand, as with `unshare`. They have all the marks of another host in that table, as each of the labs' hosts is.
To doubt them all would need every such host to declare itself, and QEMU gets no environment from libvirt in which to do so. That was not built.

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

**Tests.** tests/machines/test_unread_orders.py, tests/machines/test_known_gaps.py, where the open case is expected to fail, and tests/real/machines/test_legacy.py.
