# The hand-back releases machines

**Problem.** A machine has an agent for each role, and each holds and releases all its daemons. The store went by agents' names, so it
[watched the wrong rows](bugs/watch-misses-a-second-role.md) and [released what was excepted](bugs/except-misses-a-second-role.md).

**Decision.** An agent's row has `machine`, a digest of its kernel's boot id and its network and host name namespaces. Those also decide which processes it takes for its own.
Hosts of one machine that share a daemon go in one batch. All the machine's roles are watched, and all must answer and be covered by the signature.

| Option | Why not |
| --- | --- |
| Give each kind of agent only its own daemons | A controller's cinder-volume would have no agent to hold it. And neutron's switch agent changes both roles' rows |
| Go by the boot id in an agent's hello | Containers that are hosts of their own share it |
| Watch every host in every batch | Any guest's shutdown anywhere would stop the hand-back |

**What the store cannot know.** An agent that has never reported, or is of 0.5.0, names no machine. While a hypervisor is like that, nova-compute is released only by a hypervisor's own agent.
The same now holds [for DHCP and L3 agents and cinder-volume](bugs/network-daemons-released-unwatched.md).
