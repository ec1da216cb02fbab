# `release` frees the address that ARP showed for a guest which still runs

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** A guest is newer than the backup and has no filter. Its host's ARP cache shows 10.1.0.3, which is held. The guest then
migrates, or its agent restarts after the entry has aged out. The queue offers `release --all`, saying that a "vanished port" had the address,
although the port reads `live`. The next provision got 10.1.0.3 while the guest ran. Both ways were seen on real libvirt.

**The promise.** The changelog: "`release` no longer frees the address of a running guest whose host cannot see it." The `seal` does not cover it,
since a machine did show the address when it was given.

**Cause.** Only the agent's memory keeps what it heard. `rules/addresses/unseen.py` keeps what the backup gives a port that hides
its addresses, but not what an ended report gave it.

**Fix.** It broke the rule that no grant rests on an unknown: a port that hides its addresses says nothing by ceasing to show one.
Now whatever gave an address to such a port, the backup or a report that has ended, keeps it until the port has gone. History keeps that row too.
A file on the agent's disk would not have followed a migration.

**Cost.** An address that a plain guest has really given up stays `reserved` for as long as its card exists, and no command frees it.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_running_guest_keeps_the_address_that_arp_once_showed`. It passes if the guest stays.
