# Four gaps around old daemons and nova's folders

**Found by** developers (models), who had listed each only as a limit. One is fixed, two in part, and one is open.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The cloud read `complete` beside a VM that has only a folder on shared storage | Scopes did not wait for [such a VM](nova-died-before-the-agent.md) | The cloud and that VM's subnets wait | A folder that nova left behind must be moved away |
| A deleted VM whose id began like such a folder read `unknown` | Hosts reported eight digits | They report twelve. Older agents' marks still count | 14 bytes a folder, from 9. With 20,000 folders, one deleted VM in 14 billion still matches |
| A daemon whose container has neither the host's network nor its name was not found | It passed for a process of another machine | It counts if it has the host's /run, or the sockets of libvirt, Open vSwitch or tgt at their usual paths | A few more calls for each process that matches by name |

**Still open: a folder that matches no VM of the backup or of history** keeps no scope waiting. Nothing tells it from one that nova left behind long ago.

**Still open: a container with none of those sockets,** such as neutron's server in a pod. It has all the marks of another host in the same process table, which a hold must not stop.

**Still open: `unhold` and `handback --resume` let a daemon carry out orders that came meanwhile.** No agent can prevent that. These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Empty or close its sockets before SIGCONT | A broker delivers the order again. And a lost reply can send nova down a path that cleans up a guest |
| Refuse while it has unread input | Heartbeats are unread input, so it would always refuse |
| Kill it | That is plain `handback`. These two are for a daemon that must finish its work, or that nothing would restart |

**Tests.** tests/machines/test_known_gaps.py, where the three open cases are expected to fail, and tests/real/machines/test_legacy.py.
