# Agents that propose their own sources

**Problem.** An operator had to write each kind's sources before the first agent ran. One who tried it (a model) also had to know that his panel's daemon belongs in `legacy`. Until it is there, its host reads `fenced`.

**The danger** is why there was no default before: an agent that reads the wrong source answers "nothing here", and that makes things absent.

| Option | Outcome |
| --- | --- |
| Detect at each scan | Lost. A daemon that is down would take its source away, and its volumes with it |
| Have the store send settings | Lost. It is a new signed order, and a source can run any program |
| **Detect when the bundle runs, and write the result down** | Built (agent/machines/proposals.py). A later run only adds |

**It refuses** where it finds nothing, and where it finds storage or routers that no source reads. Listing a node's Ceph pool and passing over its other backend would make that one's volumes absent.

**It proposes no id and no operator's word.** A bridge's name is seldom its network's id, and a wrong one would put one subnet under two names. `volumes.source` is only suggested:
with no agent that lists the folder, it would rename disks that the backup now joins by their paths. `registrar` is never set.

**Old daemons** are found by their connections to libvirt's read-write socket. A monitor that connects so is listed too. That costs a needless hold, which the operator sees by name before signing, where a missed daemon costs a wrong `fenced`.

**OVN.** Nothing on a hypervisor says where the relay is, so it proposes the southbound database, which is right but slow in a large cloud, and says so.

**Tests.** tests/real/machines/test_sites_own_libvirt.py has a real libvirt and its clients, and tests/machines/test_proposals.py stand-ins for the rest.
By hand, every node of two OpenStack labs (Zed with Open vSwitch, 2025.1 with OVN, both with Ceph) proposed the sources that their tests give it, less `clients`.
