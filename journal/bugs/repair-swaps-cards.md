# After the repair, a newer VM's network cards change places at its next start

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A VM with two ports is made after the dump. The repair adds it, unlocked and with no warning. After nova's periodic refresh of
its port cache, a stop and start gives each card the other's PCI slot. A guest that names its cards by slot or order then has each one's settings on the wrong
network. Port ids are random, so it happens to half of the newer VMs with two cards, and to five in six with three.

**Promise.** Nothing live is changed without an operator's signature. docs/openstack.md: plain VMs and their taps are restored exactly.

**Cause.** `repair_caches` writes the cache in the domain's order. But nova's `_heal_instance_info_cache` builds it anew, in the order of the
ids in `virtual_interfaces` (`_get_ordered_port_list`). `Ports.repair` inserts those rows in the order of the ports' UUIDs. They should go by `index`.
By reading, an older VM is hit too if it got two ports since, or if any but its last port got a new MAC, since that port's row is inserted anew.

**Fix.** Where the domain's cards are not the dump's in the dump's order, the VM's rows exchange their ids, so that those rise with `index`
(`order.order_cards`). Inserting in order would not do: an older row may have to come after a newer one, and has a tag to keep.

**Cost.** Two statements for each such VM. They use a window function, which needs MariaDB 10.2 or MySQL 8.

**Test.** tests/real/cloud/test_five_days.py, and tests/openstack/test_as_it_runs.py.
The statements have run on MariaDB 10.11, but not on MySQL.
