# The address of a silent second DHCP server was given out on the registrar's proof

**Found by** an independent tester (a model), part: sources.

**How it showed.** net2 ran dnsmasq at 10.1.0.3, set up as docs/machines.md says, and its agent never reported. A provision got
10.1.0.3 with the proof `registrar`. The port was newer than the backup.

**Cause.** No host file lists a DHCP port or a router's, so only that node's own agent shows its address. `verdicts.trusted_registrar`
distrusted the registrar once that agent reported, but trusted it while the agent was silent.

**Fix.** dnsmasq as registrar says that it `omits` service ports. Its proof then waits for each switch, each listed host of no kind, and each
host with `switch` among its `roles`, until that has answered once or is attested. Other registrars are as before, and so are stored logs,
which lack the attribute.

A name that only a witness gives is not waited for. Each host of a dark rack has one, as a tunnel's peer, and the proof exists for dark racks.
So a network node that is silent and in no list remains [what nobody knows](what-nobody-knows.md).

**Tests.** `tests/ledger/test_service_ports.py` and `tests/real/machines/test_dark_dhcp_server.py`. The second began by waiting for some address
to be granted, which no right answer allows while net2 could have any. It now expects `subnet-blocked`, and a grant once net2 is retired.

**Cost.** With dnsmasq as registrar, a rack that is dark from the start together with a listed switch blocks the subnets that reach it.

An earlier tester had asked for the opposite: that the proof survive a second server whose agent reports. A second reader agreed that this could
give an address twice, so that refusal stayed in 0.4.0. A later check (by a model) judged it needless: the registrar says that it lists no DHCP server's port, so such an address
is no evidence against it, and the wait above covers the servers that have not answered. It no longer ends the proof. Any other unbound address does.
