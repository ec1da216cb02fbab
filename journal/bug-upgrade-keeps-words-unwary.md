# A roster or a retirement from 0.3.0 lacks the guards that this version gives its own

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** Each ends with an address that a silent host uses being given to a new VM.

- A roster file was confirmed under 0.3.0. After the upgrade a host is unplugged from its rack, whose switch lists all its cables, and comes up silent in
  another. That rack's subnet reads `complete`. This is [the fixed bug](bug-roster-outlives-a-pulled-cable.md), in every upgraded store that has a roster file.
  That entry notes that an older row does not lapse, but neither the changelog nor the known issues do, and nothing asks for the roster again where cables are whole.
- A host was retired under 0.3.0. After the upgrade a subnet is sealed, and then a roster names the host, which is waited for again. The seal does not wait for it.
  This is the second case of [another fixed bug](bug-seal-outlives-its-grounds.md).

**The promise.** 4 and 5.

**Cause.** `Map.pulled_before_roster` and `Map.excused` are filled only by new decisions, and `migrate/words.py` derives neither from `roster_hosts` and `retired`.
0.3.0's log is applied by the released ledger, so doing that in the conversion would not change its meaning.

**Test.** `tests/outsider/test_upgrade_keeps_words_unwary.py`.
