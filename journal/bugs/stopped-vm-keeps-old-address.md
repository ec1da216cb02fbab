# A stopped VM's former address is in conflict with the VM that has it now

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair.

**How it shows.** While agents run, as between two repairs, a tenant stops a VM, renumbers its port, and gives the former address to a new VM.
neutron and DHCP know one holder. Rollcall reads the address `unknown` (`conflict`), and the cloud goes from `complete` to `open`. The queue says that it has
two holders, and advises to change it in the network service, which has been done, "or plan to delete one of the VMs". The repair itself is right, and locks neither.

**Promise.** No safety promise is broken. It is a conflict where there is none, in ordinary use, and it keeps the cloud from being complete.

**Cause.** The agent goes on claiming a stopped VM's addresses from the flows that it last saw (`_Learned`), and the ledger takes that claim for as good as a
running port's. [The fix for second repairs](second-repair-uses-old-flows.md) lets DHCP overrule that memory only in the repair.
nova's metadata [is stale too](metadata-address-reads-live.md), so by reading a restart of the agent does not help.

**The first fix, in 0.4.0.** The `dnsmasq` source remembers which addresses it has seen each MAC have. Its host lists in `renumbered` those that have passed to another card, while the
first has a different one on that network. After each report, `renumbered.recast` turns the old claim into a hold if its nova VM is stopped and not suspended, no DHCP
server gives it the address any more, and the card that DHCP names claims it. If any of that ends, it is a claim again. So the address is always claimed, and never free.
A hold is a role of the row, which lists, exports and snapshots already know. The rule hangs on a new attribute, so stored logs keep their meaning.

An export marks the old row `outdated`, and the repair decides between both ports by DHCP, as before. Without that, an heir with no port security did not get an address
that the dump still gave the stopped VM.

**Rejected.** Letting any stopped VM's claim yield to DHCP's entry would hide a true conflict, in which an old controller gives out the address of a VM that it does not know.
Only an entry for the stopped VM's MAC at another address tells the two apart, and the ledger [cannot find one](metadata-address-reads-live.md).

**Cost.** 0.06 ms after each report for each listed address, of which a host lists at most 32. A scan of 50,000 DHCP entries takes 1.1 s of processor time, and 0.13 s of that is new.
The stopped VM shows no address, and its new one reads `reserved`, until it starts.

**What ended it.** The conflict stayed if DHCP's agent had started after the renumbering, or had over 32 to list. Now [the store finds DHCP's entries by MAC](metadata-address-reads-live.md),
so the agent remembers nothing, and `renumbered` is gone. The heir need not be known to DHCP any more: the stopped VM has lost the address either way.

**Test.** tests/real/cloud/test_stopped_and_renumbered.py, and tests/machines/test_former_address.py.
The repair's part is the last test of tests/openstack/test_former_owners.py.
