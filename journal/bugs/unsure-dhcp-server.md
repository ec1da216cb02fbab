# The address of a DHCP port is given out while its agent says that it cannot see it

**Found by** an independent tester (a model), part: recent changes to the real sources.

**How it shows.** A network has two DHCP servers, and net1 is the registrar. net2's dnsmasq has died before its agent starts, and
its port still has 10.1.0.3. The queue says that net2's own address is not known. A VM is still created with 10.1.0.3, on the
registrar's proof. This breaks promises 4 and 5, and docs/machines.md: what an unsure source might hide reads `unknown`.
The same happens if net2's `directory` is wrong. net2 has no `ovs` source, which would show the port.

**Cause.** `service_ports.may_be_unseen` waits only for hosts that have never answered. `verdicts.trusted_registrar` heeds
`unsure` only of the registrar itself, although this one omits the service ports of others.

**Test.** tests/real/machines/test_unsure_dhcp_server.py. With `ROLLCALL_CONTROL=1` dnsmasq lives, and it passes.

**Fix.** dnsmasq's proof also ends while any host that reads dnsmasq is unsure of its addresses. The queue already names that host and
the way out. tests/ledger/test_service_ports.py shows the proof end and return.

**Cost.** One dead dnsmasq on a second network node now takes the proof from every subnet of such a registrar, as one on the registrar did.
