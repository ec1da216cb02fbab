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

## nova and cinder

tests/real/cloud/test_settings_shown.py later hung once in its set-up, under load, while nova made four VMs on volumes at once on one host. Its logs are lost.

**Wrong guess.** That a port was bound before its network's DHCP port was up, so that neutron never told nova. In Zed's source the DHCP agent marks all of a network's ports ready whenever it
enables or refreshes it, and a VM's port does not wait for the DHCP port. Seven rounds of that set-up in one lab, with new networks and VMs on images, did not hang.

**Likely cause.** The same deadlock. `oslo.log` gives eventlet's locks to every process that has imported eventlet, and every privsep daemon has. The fix had covered only neutron's.
Each build from a volume asks os-brick's daemon for the host's connector, and these were its first requests.
A script made that call four times at once to a new daemon, and paused the daemon for 6 ms in every 6.5, as a busy machine might. All four calls hung in 6 of 53 rounds.
In four of those the pauses were then ended, and 10 s later it still hung. os-vif's daemon hung in none of 30.

**Fix.** One thread for each of nova's and cinder's daemons too. The script then hung in none of 30 rounds. No test changed.
