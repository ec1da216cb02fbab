# With dnsmasq as registrar, an address bound to a dark host's guest read `reserved`, and a second holder reads `live`

**Found by** an independent tester (a model), part: machines.

**How it showed.** neutron's entries in dnsmasq's `host` file have a MAC but no port. With a hypervisor silent, its guests' addresses read `reserved` instead of
`unknown`, so the repair made no stand-in port, and neutron dropped a running guest from DHCP. And if a port with another MAC claims such an
address, it reads `live`.

**Cause.** The ledger took a binding without a port for a reservation, and compares a binding with a claim by port alone.

**Fix.** A binding that names a MAC counts as bound, so its address is `unknown` until everyone in its reach has answered.

**Still open:** the second half. Nothing is given out, and the conflict shows once the other host answers. A binding and a claim are
matched in C as rows come in, by the hash of the port; a claim's row has no MAC. Comparing in `verdicts.judge` alone was considered and
dropped, since lists and scopes would then disagree with single reads. The way left is to give the kernel the MAC of each claim's port.

**Test.** tests/ledger/test_bound_cards.py. Its second test is expected to fail.

**Cost.** While a rack is dark, dnsmasq's entries that no host claims are `unknown`, and so cannot be counted as leftovers.
