# Under OVN, the repair lost allowed address pairs that are newer than the dump

**Found by** reading the repair.

**Cause.** Under Open vSwitch's firewall, agents read the pairs from flows. Under OVN they are in `port_security`, which no agent read.

**Fix.** The hypervisor's monitor follows that column of `Port_Binding`, and the pairs' addresses are held as under the other firewall.
A monitor that names an unknown column is refused whole, so it reads the schema first. For a schema without the column, the `ovn` source
reports the northbound port's pairs, and the export's manifest carries them to the repair. There the addresses are restored, but not held by the store.

**The same mistake elsewhere.**

- An address with two MACs, or a port's own address with a further MAC, kept only one, under every firewall.
- A newer port without port security was written with it, and with no group, which closes it. Neutron's `unknown` now says that it is off.
- A pair's MAC is an entry of the binding's `mac` too, and could be taken for a subport's own.

**Tests.** `tests/machines/test_pairs_under_ovn.py`, `tests/openstack/test_pairs.py`, and `tests/real/machines/test_pairs.py` on real OVN.
The older schema is 23.03's with the column cut out. None of it has run under neutron's OVN driver, whose source gave the formats.

**Cost.** One `get_schema` for each connection to the southbound database, and one more column from each database. Neither was measured.
