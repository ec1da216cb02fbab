# MACs in capitals blocked a hand-back

**Found by** an independent tester (a model): `field/capital_macs_block_hand_back`. Fixed.

**How it showed.** Each such port was drift, and `compare` failed.

**Cause.** MACs were compared as text.

**Fix.** `differing` ignores their case. That alone was not enough: `_changes` compares whole columns by itself, and now asks it about the MACs that differ.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** One comparison in Python for each such port.

**Other spellings.** A later tester (a model) found the same with hyphens. `differing` now compares a MAC's digits, as the join does. See tests/handback/test_compare_spellings.py.
