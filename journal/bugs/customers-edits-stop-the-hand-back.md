# Ordinary requests stopped a hand-back

**Found by** an independent tester (a model), on real OpenStack 2026.2 under OVN. Fixed.

| A customer | Why no cause was found |
| --- | --- |
| Turned off a port's security | That also changes `exact_pairs`, which asked for a checksum that lacked the flag |
| Added an allowed pair, or a router's route | The subnet's `kept_back` changed, and no record of the network itself had |
| Removed a router's gateway | OVN knows an external subnet only by that port, so the subnet and its gateway went |
| Deleted a subnet's last VM | OVN shows DHCP's options only through ports, so the subnet lost its gateway |
| Gave a card to a server that had been renamed | nova writes the domain's metadata anew, with the name |
| Stopped a server on a host that was still held | nova-compute takes the task up as it starts. It adds an event, but leaves the action's time as it was, so the request looked old |

**Fix.** Each attribute now has the records that it follows from. Going through the rest of a port's also added trunks, a network's policy and address groups.
A router's port got a checksum of its own: as part of the network's, one new gateway would have excused the loss of any public address.
An event counts only for an action that is younger than the hand-back, or a wrong task would borrow the VM's last request from before the loss.

**Tests.** tests/real/machines/test_openstacks_word.py.
