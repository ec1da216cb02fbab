# Four gaps around old daemons and nova's folders

**Found by** developers (models), who had listed each only as a limit. Two are fixed, and two in part.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The cloud read `complete` beside a VM that has only a folder on shared storage | Scopes did not wait for [such a VM](nova-died-before-the-agent.md) | The cloud and that VM's subnets wait | A folder that nova left behind must be moved away |
| A deleted VM whose id began like such a folder read `unknown` | Hosts reported eight digits | They report twelve. Older agents' marks still count | 14 bytes a folder, from 9. With 20,000 folders, one deleted VM in 14 billion still matches |
| A daemon whose container has neither the host's network nor its name was not found | It passed for a process of another machine | It counts if it has the host's /run, or the sockets of libvirt, Open vSwitch or tgt at their usual paths | A few more calls for each process that matches by name |

**A folder that matches no known VM** keeps the cloud from `complete` too, and the queue names it. Nothing tells it from one that nova left behind, which must now be moved away.
No subnet waits for it, since nothing says which it is on.

**A container with none of those sockets,** such as a pod, leaves its host unfenced if it has its own process table and no agent. The hold is refused, since the daemon may serve another cloud.
**Still open:** one that shares the host's process table. It has all the marks of another host in that table.

**A woken daemon carries out orders that came meanwhile.** So `plan unhold` is refused without `--resume`, and no default wakes one. With `--resume` no agent can prevent it. These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Empty or close its sockets before SIGCONT | A broker delivers the order again. And a lost reply can send nova down a path that cleans up a guest |
| Refuse while it has unread input | Heartbeats are unread input, so it would always refuse |
| Kill it | That is plain `handback`. These two are for a daemon that must finish its work, or that nothing would restart |

**Tests.** tests/machines/test_known_gaps.py, where the two open cases are expected to fail, and tests/real/machines/test_legacy.py.
