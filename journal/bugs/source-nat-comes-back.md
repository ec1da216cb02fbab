# Source NAT came back on a router with no interface

**Found by** an independent tester (a model), and by the oracle's seed 701. Fixed.

**How it showed.** On 2026.2 under OVN, it had been switched off after the dump. At the router's next edit neutron wrote the rule again.

**Cause.** A missing rule counted as no evidence on such a router. That holds only with `ovn_router_indirect_snat` off, and 2026.2 has it on.

**Fix.** A router with an IPv4 gateway and no rule has it off. Unless another router's rule shows that setting to be on, this is a safe value, which the report names and `restore-flags.sql` undoes.

**Cost.** On earlier releases, a router with no interface loses source NAT until then.

**Test.** tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
