# One tenant's text blinds the OVN agent

**Found by** an independent tester (a model). Fixed.

**How it showed.** A port's `neutron:device_id` had a U+001F. The agent was blind, and no network took new VMs.

**Cause.** The text became an attribute, and no row can hold that character.

**Fix.** Such characters become U+FFFD, in OVN's names and ids and in dnsmasq's lines.

**Cost.** That attribute is not exact.

**Tests.** tests/real/machines/test_odd_layouts.py and tests/machines/test_kept_back.py. The tester's script `ovn_device_id_blinds_agent` and its control pass.
