# After `--skip` of a hypervisor, the repair withholds no range, so neutron gives out the address of a VM that runs there

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** On the real programs (MariaDB, libvirt, Open vSwitch, Ceph): `backup convert --skip hv2`, a subnet without
DHCP, and a VM made on hv2 since the dump, at 198.51.100.20. After the repair that address was not in `ipamallocations`, and the
report listed no range. With hv2 silent and not skipped, the whole range was taken. docs/openstack.md says that the repair
withholds for a skipped hypervisor as for a silent one (promises 4 and 5).

**Cause.** `Addresses._is_proven` believes the export's `proof`. That is `roll-call`, which the store reached without the skipped
host. `Evidence.left_out` counts only for a subnet that the export lacks.

In tests/openstack/test_second_look.py: test_a_range_is_withheld_though_a_roll_call_without_the_skipped_host_proves_it_free.

**Fix.** While a hypervisor is left out, the repair takes neither `roll-call` nor `attested` for a proof: the store asked only
the hosts that it knows. `registrar` and `sealed` still count, as they do beside a silent host. On the real programs
198.51.100.20 is now taken.

**Cost.** With `--skip` of a hypervisor, neutron gives out nothing in a subnet whose only proof is a roll call.

**Wrong guess.** The first version named only `roll-call`, and passed the tester's test. `attested` is the same roll call.
