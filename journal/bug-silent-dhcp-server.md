# The address of a silent second DHCP server is given out on the registrar's proof

**Found by** an independent tester (a model), part: sources.

**How it showed.** net2 ran dnsmasq at 10.1.0.3, set up as docs/machines.md says, and its agent never reported. A provision got
10.1.0.3 with the proof `registrar`. The port was newer than the backup.

**Cause.** No host file lists a DHCP port, so only that server's own agent shows its address. `verdicts.trusted_registrar`
distrusts the registrar once that agent reports, but trusts it while the agent is silent. The manual's condition for `registrar =
true` is thus never met with the second server that it recommends.

Shown by `test_the_address_of_a_silent_dhcp_server_is_not_given_out` in tests/real/machines/test_dark_dhcp_server.py, which
passes with `ROLLCALL_CONTROL=1`.

Not fixed.

Waiting for every silent switch would not do, since a dark rack has one, and the proof exists for dark racks. The manual now says that
`registrar = true` is false with several servers. The way left is for the backup to name the hosts with DHCP agents, and to wait for those.

An earlier tester had asked for the opposite: that the proof survive a second server whose agent reports. A second reader agreed that this could
give an address twice, so that refusal stays.
