# A suspended roster blocked racks that never needed one

**Found by** an independent tester (a model), with a script. Fixed.

**How it shows.** Confirm a roster, restore the store and advance. Every rack is blocked until `roster confirm`, even one whose cables are whole.
So a site that had confirmed a roster was worse off than one that never had.

**Cause.** One flag stood for a suspended roster and a suspended retirement, and added a gap to every rack. The drill's checker excused the same.

**What ended it.** A suspended roster counts as none, so cables account for racks as in any store without one. A suspended retirement still blocks, since cables to a retired host are passed over.

**Tests.** `tests/ledger/test_suspended_roster.py`.
