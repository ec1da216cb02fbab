# With dnsmasq as registrar, an address bound to a dark host's guest read `reserved`, and a second holder reads `live`

**Found by** an independent tester (a model), part: machines.

**How it showed.** neutron's entries in dnsmasq's `host` file have a MAC but no port. With a hypervisor silent, its guests' addresses read `reserved` instead of
`unknown`, so the repair made no stand-in port, and neutron dropped a running guest from DHCP. And if a port with another MAC claims such an
address, it reads `live`.

**Cause.** The ledger took a binding without a port for a reservation, and compares a binding with a claim by port alone.

**Fix.** A binding that names a MAC counts as bound, so its address is `unknown` until everyone in its reach has answered.

It is also compared with the MAC of the port that claims the address (`ledger/cards.py`), and another MAC is a conflict. The kernel no longer passes
a binding that has attributes but no port. A batch compares the MACs in bulk, and leaves only those that differ to the rules. A port whose row changes has
its addresses judged again. Comparing in `verdicts.judge` alone was dropped, since lists and scopes would then disagree with single reads.

**Test.** tests/ledger/test_bound_cards.py.

**Cost.** While a rack is dark, dnsmasq's entries that no host claims are `unknown`, and so cannot be counted as leftovers. No plan ends a conflict with
such an entry, which is neutron's. Each address that dnsmasq binds now goes through a batch, and each later report has its ports decoded once more.
