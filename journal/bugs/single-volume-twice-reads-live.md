# A single-attach volume with two writers reads `live`

**Found by** an independent tester (a model), with the script `ledger/single_volume_twice_reads_live`. Fixed.

**How it showed.** Both disks were `shareable`, and the cloud was `complete`.

**Cause.** `_judge_volume` let the disks outrank the node.

**Fix.** `volume_kinds.disks_may_share`: against the node's word, only disks that all read may share.

**Cost.** Such a volume is now a conflict, until its node says `multiattach`.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
