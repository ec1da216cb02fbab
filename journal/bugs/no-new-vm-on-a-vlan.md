# No VM can be created on a tagged VLAN of plain Open vSwitch

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** A guest's card has `<vlan><tag id='20'/>`, and `list port` shows it `live` on the backup's network. The subnet is `complete`.
A provision on that very host fails with "no port here is on network …". It points to the queue, which is empty. `networks` can name only untagged traffic.

**The promise.** docs/machines.md: a new VM's port "needs another local port on that network".

**Cause.** The agent knows a tag's network only from neutron. The backup's word stays in the store.

**Fix.** `networks` takes `"BRIDGE:TAG"`, as it takes a bridge for untagged traffic. One table serves all hosts. Guests with that tag are then reported on that network,
stopped ones too, and the host's own addresses on the VLAN are held. A trunk matches no entry.

**Rejected.** The store could name a local port for the new one to copy, which the first test expected. But that port's network is only the backup's word,
and a guest that was moved to another VLAN since would lead the new VM into another tenant's traffic. So with no entry the create still fails, and names the setting.

**Cost.** One line for each VLAN. Before, it took a libvirt network for each VLAN on each host.

**Test.** `test_a_new_vm_joins_a_vlan_on_the_operators_word_and_not_on_the_backups` in `tests/real/machines/test_plain_hosting.py`.
