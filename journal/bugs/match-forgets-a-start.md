# A match hid a start from its rivals

**Found by** an independent tester (a model). Fixed.

**How it showed.** `match` gave a VM the backup's id while its start was uncertain, or approved and not yet applied. Then two copies ran.

**Cause.** A step keeps the ids of its draft, and the store looked those up as they stood.

**Fix.** `pending.renamed` gives a step's rows today's ids: before it is proven, while it is in hand, and once it is uncertain.

**A sibling.** The test showed that a start in hand had the hole too. To lapse every renamed step would not have closed that one.

**Cost.** None.

**Tests.** tests/ledger/test_steps_in_doubt.py. The tester's `match_forgets_uncertain_start` and `match_blinds_an_approved_start` ran right afterwards, unadapted, and so did their controls.
