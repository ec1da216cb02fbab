# A dump that has nova_cell0 but lacks the only real cell converts to a backup with no VM and no hypervisor

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** `mariadb-dump --databases nova_api nova_cell0 placement neutron cinder`, then `rollcall backup convert`: it
succeeded with 0 VMs, ports and attachments, listed hv1 and hv2 as switches, and printed no note about nova. The whole dump gives
7 VMs. docs/openstack.md says that a dump which lacks a cell is refused.

**Cause.** `conversion._refuse_missing_cells` refuses only with several real cells (`len(real) > 1`), and cell0 passes for a nova
database, which silences the note that there is none.

In tests/openstack/test_second_look.py: test_a_dump_with_cell0_but_without_the_only_real_cell_is_refused.

**Fix.** cell0 never has a hypervisor or a placed VM. If nova_api names one real cell, and the only nova database in the dumps has
neither, the dumps are refused. Without nova_api nothing says that a cell exists, so a note says that no hypervisor is named. The
tester's dump is now refused. The repair refused it already.

**Cost.** A cloud that never had a hypervisor must be dumped with its cell0.
