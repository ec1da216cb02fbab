# A roll call proves no address free beside an unfiltered port

**The problem.** A host reports the addresses that it can see. On a port with no filter the guest may use any other. 0.4.0 listed this as
[an address set by hand](bugs/address-set-by-hand.md). An independent tester (a model) showed that it is also the ordinary state of a guest that is newer
than the backup, if its controller gives addresses by its own DHCP or a context disk. The port read `addresses=unknown`, and its address was granted with the proof `roll-call`.

| Option | Result |
| --- | --- |
| Listen, or probe with ARP | [Measured](bugs/address-set-by-hand.md): a quiet guest shows nothing, and one with `arp_ignore` answers no probe |
| Count the host as silent | [Built once, and undone](bugs/plain-guest-closes-subnets.md). `seal` and `release` are then refused too, so no command helps |
| Close only for a port with no known address | One known address does not show that there is no second. It would also reopen as soon as the ARP cache heard one |
| **Take away only the roll call's proof** | Chosen. A registrar or a `seal` still proves, and both are the operator's word |

**The rule.** A host lists the networks of its unfiltered ports, or `*` if it cannot name one. A subnet on such a network, or in the reach of a `*`, is `blocked`, and its
unnamed addresses read `unknown`, until it is sealed. The queue has one item and one command for all of them. The list is in the host's row and not in the ports', so that
the store pays nothing for each port.

A port is filtered only on evidence: Open vSwitch's flows for its MAC, OVN's binding, or a libvirt filter that is given an `IP` and has a rule on it. If filters cannot be read, libvirt's own, such as
`clean-traffic`, go by their names: doubting those too left a tester's cloud of two filtered routers `blocked`. An allowed pair that is
a whole range ends that. So a stopped nova VM counts as unfiltered, since its flows are gone, unless the agent saw them. VMs that Rollcall made did not count at first, so that no
first provision would close its subnet. [That gave an address twice](bugs/built-guest-passes-for-filtered.md).

**`complete` waits as well.** The first plan let it pass, since a seal adds nothing to what is known. But `complete` says that every live address is listed, and here only the operator can say so.

**Cost.** One `seal` in each generation, for nearly every plain libvirt cloud, and for an OpenStack cloud with no registrar that has a stopped VM or a port without port security.
The runbook ended with that command already; now it comes before provisioning. Larkspur's machines report no unfiltered port, so it still needs no human.
After the seal, the risk is as before.

**Tests.** tests/machines/test_address_set_by_hand.py. The labs' tests that provision beside a plain or stopped guest now first run the `seal` that the queue offers.
So must the tester's script `ovs_guest_address_is_released`, whose set-up provisions beside an unfiltered guest. A copy with `seal --all` after its rebuild passes, and so does its control.
