# No VM can be created on a tagged VLAN of plain Open vSwitch

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** A guest's card has `<vlan><tag id='20'/>`, and `list port` shows it `live` on the backup's network. The subnet is `complete`.
A provision on that very host fails with "no port here is on network …". It points to the queue, which is empty. `networks` can name only untagged traffic.

**The promise.** docs/machines.md: a new VM's port "needs another local port on that network".

**Cause.** The agent knows a tag's network only from neutron. The backup's word stays in the store, and no setting can give it.

**Test.** In `tests/real/machines/test_plain_hosting.py`: `test_a_new_vm_joins_the_vlan_of_a_local_port`.
