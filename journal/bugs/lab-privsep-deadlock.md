# The lab's DHCP agent sometimes hangs when it starts

**Found by** a developer (a model), as one failure of tests/real/cloud/test_stale_states.py. It is a fault of the lab, not of Rollcall.

**How it showed.** After step 9, neutron logged "Failed to start DHCP process" for both networks, 300 s after it had stopped their dnsmasq.

**Cause.** neutron's agents do privileged work through privsep daemons, which serve requests on real threads. In Debian's Zed, some of their
locks are eventlet's, and a thread that has to wait for one is never woken by another. py-spy shows the threads asleep in eventlet's hub,
some in a `fork`. An agent that starts with several networks sets them up at once. With no Rollcall running, the lab's DHCP agent
with six networks hung at its 13th restart. A script that makes the same calls for four namespaces, each round with new daemons, hung in 3 of 33 rounds.

**Fix.** `thread_pool_size = 1` for each of neutron's privsep daemons, in tests/real/lab/etc/neutron.conf. That script then hung in none of 206 rounds.
No test changed.

**Tried.** Long runs of those calls against one daemon did not hang in 16 rounds. Only runs with new daemons did.
