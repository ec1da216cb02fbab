# A freed volume keeps cinder's password

**Found by** an independent tester (a model). Fixed.

**How it showed.** No new VM could log in to it.

**Cause.** The target was reused with its account.

**Fix.** A target that admits nobody and has no login loses its accounts when it is next exported, and is then like one that Rollcall makes.

**Cost.** Only its access list guards it from then on.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `tgt_password_blocks_volume` and its control pass.
