# A reserved address is given again while its keepers are merely silent

**Found by** an independent tester (a model). Fixed.

**How it showed.** The store is restored to before a reservation in a subnet of one rack. Its host is installed anew, or attested. The two hosts that [keep its copies](reservation-lost-with-its-host.md) are silent, with their disks whole. The address reads `absent`, and another VM gets it.

**Promise.** No reserved address is given out twice.

**Cause.** Keepers were chosen in other racks, but a grant awaits only the subnet's reach. As with [the witnesses](../witnesses.md), the set that has the record and the set that is asked did not meet.

**Fix.** Two more keepers are chosen in the racks that all its subnets reach, unless that is any rack. The caller waits for one of those. The others stay, since a whole rack may be lost. See `facts/requests/notes.py`.

To await every host after a restore lost on paper. A new store does not know that it has lost anything, so a dark rack would have had to block every subnet.

**Cost.** Up to two more agents sync and report, when such a reservation is made and when it ends. That was not timed.

**Bound.** Keepers outside the reach count only if they answer. They are the only ones if no other agent in the reach answered when the reservation was made.

**Tests.** tests/ledger/test_forgotten_reservations.py crosses four reaches, three fates of the host and each set of silent racks. The tester's script is right, with and without `--attest`.
