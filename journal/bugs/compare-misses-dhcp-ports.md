# `compare` says that OpenStack's dump lacks its DHCP ports

**Open.** A wrong answer: no dump of a cloud with DHCP agents can match. `handback --repair` is not affected.

**Found by** an independent tester (a model), on Zed with Open vSwitch.

**How it shows.** `rollcall compare now.sql` lists each DHCP port as "only runs", although `neutron.ports` has it.

**Cause.** A dump's table of ports has only those of VMs, while `ovs` also reports DHCP servers'. Routers' ports were not tried.

**Test.** `tests/handback/test_compare_a_dump.py` is expected to fail.
