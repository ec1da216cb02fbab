# No VM can be created on a tagged VLAN of plain Open vSwitch

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** A guest's card has `<vlan><tag id='20'/>`, and `list port` shows it `live` on the backup's network. The subnet is `complete`.
A provision on that very host fails with "no port here is on network …". It points to the queue, which is empty. `networks` can name only untagged traffic.

**The promise.** docs/machines.md: a new VM's port "needs another local port on that network".

**Cause.** The agent knows a tag's network only from neutron. The backup's word stays in the store.

**Why it is open.** The store could name a local port for the new one to copy. But that port's network is only the backup's word, and a guest that was moved to
another VLAN since would lead the new VM into another tenant's traffic. It needs a decision by the operator that ties a bridge and tag to a network.

**Meanwhile.** A libvirt network can carry the tag, and `networks` can name that. The refusal and the manual now say so, and
`test_a_libvirt_network_puts_a_new_vm_on_a_tagged_vlan` shows it. It costs one definition for each VLAN on each host.

**Test.** In `tests/real/machines/test_plain_hosting.py`: `test_a_new_vm_joins_the_vlan_of_a_local_port`.
