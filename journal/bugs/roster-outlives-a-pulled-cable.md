# A roster's row still places a host whose cable is pulled later

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Confirm a true roster file, as the runbook says. Later a host is unplugged from r1, whose switch lists all its cables, and comes up
in r2, whose cables are not listed. Its agent does not get through, and it takes an address there. The subnet of r2 reads `complete`, and the
address is given to a second VM. After `roster confirm` with no file, the same reports block the subnet.

**The promise.** 4 and 5. Rule 2 of docs/evidence.md: a silent host whose "own rack is listed without it, by whole cables" has "been moved or scrapped, so it
also holds up every subnet". The same rule says that one with a roster row holds up nothing more "unless a cable says that it is elsewhere". Here the
cable is newer than the roster, and says that it has left.

**Cause.** `Cables._roster_rack` lets a pulled cable end the confirmation of a host's own rack, but never a roster's row. Neither has a log index, so
a roster that was confirmed after the pull, which is the way to reopen the subnets, cannot be told from one before it.

**Fix.** With each row the ledger notes which of the host's cables were already pulled. The row places the host no longer once it has lost another, and has
none left. Confirming the row again places it again. A log index for each cable would do the same, but cost one for every host in every cloud.

**Cost.** Where a switch drops the cable of a host that is switched off, that host now holds up every subnet with no registrar, as it does with no roster
file, until it is attested. A row that an earlier version confirmed [lapses too](upgrade-keeps-words-unwary.md).

**Tests.** `tests/outsider/test_roster_outlives_a_pulled_cable.py`, and `test_a_roster_places_a_host_until_its_cable_is_pulled` in `tests/ledger/test_cables.py`.
