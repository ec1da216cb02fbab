# A cloud's first QoS policy, made after the dump, is lost

**Found by** reading the repair's columns. Fixed.

**How it shows.** The repair is written with no refusal, and neutron starts without the policy. The report says only that any first use is lost.

**Cause.** A feature that no agent reads counts as different only if the dump has a row of it. Else every repair would be refused.

**Fixed for ports' own DHCP options.** The `dnsmasq` source says `port_options` if it serves any, and the repair then keeps that host's agent stopped. They are not restored.
A newer trunk was already noticed, by its bridge and its subports. Under OVN neither options nor QoS are read, but every repair there needs a comparison by hand.

**Fix.** A feature is out of use only if no host shows it and none could hide it. A port reports in `qos` its policing, queue, DSCP flow and meters,
and the repair then names it and keeps that host's agent stopped. The policy is not restored under Open vSwitch. The dump lists each neutron agent's extensions,
and any that we do not read, such as `fip_qos` or `local_ip`, keeps that agent stopped too.

**An extension that is newer than the dump** went unnoticed at first. Each host now reports in `extensions` what its neutron agents' files name: those on a running one's command line,
or a stopped one's in the usual places. An agent of the dump whose files cannot be read is kept stopped too. Our first reader also asked each worker, whose title names no file
in newer releases, and the oracle's seed 100 was refused for that.

**Limits.** A flavor's `quota:vif_…` can look the same, which costs a needless refusal.
The reader is tested on a real switch with rules that the test sets, and not under neutron's QoS extension.

**Tests.** tests/openstack/test_unread.py, tests/machines/test_extensions.py, tests/real/machines/test_pairs.py and tests/machines/test_dhcp_options.py.
