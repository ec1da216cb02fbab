# `compare` says that OpenStack's dump lacks its DHCP ports

**Fixed** before any release. No dump of a cloud with DHCP agents could match. `handback --repair` was not affected.

**Found by** an independent tester (a model), on Zed with Open vSwitch.

**How it shows.** `rollcall compare now.sql` lists each DHCP port as "only runs", although `neutron.ports` has it.

**Cause.** A dump's table of ports has only those of VMs, while `ovs` also reports DHCP servers'. Routers' ports were not tried.

A volume's second id, and a shared address that the dump has on an unbound port, were false findings too.

**Fix.** `compare` shares the standby's rule for all three, in `queries/shorthand.py`. That alone would pass bad reloads. So a VM's port still needs its row,
and a shared address's unbound port must have no VM. At first it also had to be in the store's backup, so a right database with a newer one read `changed`.
Now it passes, unless the backup has another unbound port for that address. Then it is `unknown`: no machine can say which is right.

**Tests.** Three of `tests/handback/test_compare_a_dump.py` failed without the fix. It was not run again on a real OpenStack.
