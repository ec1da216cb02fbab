# Which ranges may neutron use while a host is dark?

**Problem.** With one dark host and no `registrar`, the repair withheld every range, so the benchmark's first customer got no address. The manual's checklist does not set `registrar`, so that was the default.
One port without port security did the same to its network, with no host dark.

The repair had asked the store whether unused addresses are free, and the store asks whether any guest could be using one. But the lost database never knew that either. The repair needs only each address that neutron had given out.

| Option | Outcome |
| --- | --- |
| `registrar = true` by default for the `ovn` source | Rejected. It lets the store write ports into OVN, makes two such agents contradict each other, and is false where OVN is not neutron's |
| The repair takes the northbound database for the list of addresses | Chosen. It already deletes by that copy, takes silent hosts' ports from it and opens subnet pools on its word, once an agent has vouched for it |
| The same for dnsmasq's files under Open vSwitch | Rejected. A DHCP agent that was down misses ports, and nothing shows that. There `registrar` stays the operator's word |

neutron writes a port into OVN before a host can bind it, and a port that OVN lacks passes no traffic. An idle floating IP is in neither, and is lost with or without a dark host.

A range is still withheld if the cloud has a second driver, if OVN lacks its network, if agents describe it differently, or if a declared registrar is not trusted.
So it is if any host shows a port or an address on that network which OVN lacks, since a dark host might then have another.

**Cost.** One pass over the ports, and only if some range has no proof from the store.

**Test.** tests/openstack/test_northbound.py.
