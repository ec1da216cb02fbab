# A roster or a retirement from 0.3.0 lacks the guards that this version gives its own

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** Each ends with an address that a silent host uses being given to a new VM.

- A roster file was confirmed under 0.3.0. After the upgrade a host is unplugged from its rack, whose switch lists all its cables, and comes up silent in
  another. That rack's subnet reads `complete`. This is [the fixed bug](roster-outlives-a-pulled-cable.md), in every upgraded store that has a roster file.
  That entry notes that an older row does not lapse, but neither the changelog nor the known issues do, and nothing asks for the roster again where cables are whole.
- A host was retired under 0.3.0. After the upgrade a subnet is sealed, and then a roster names the host, which is waited for again. The seal does not wait for it.
  This is the second case of [another fixed bug](seal-outlives-its-grounds.md).

**The promise.** 4 and 5.

**Cause.** `Map.pulled_before_roster` and `Map.excused` are filled only by new decisions, and `rollcall_v04/from_v03/words.py` derives neither from `roster_hosts` and `retired`.
0.3.0's log is applied by the released ledger, so doing that in the conversion would not change its meaning.

**Fix.** The entry that turns `Map.wary` on fills in both: every retired or attested host is excused, and every row of a roster may lapse. The leader's
roll calls now turn it on too, so no decision is needed. Filling them in the conversion would have missed a folder of 0.4.0, which is not converted.

**Cost.** A row does not say when it was confirmed, so a cable that was pulled before an old roster counts as pulled after it. A silent host that has
lost every cable holds up other racks until the roster is confirmed again. `CallRound` has one more field.

**Tests.** `tests/outsider/test_upgrade_keeps_words_unwary.py`, and the last ones in `tests/ledger/test_cables.py` and `test_sealed_subnets.py`.
