# Each read of an address spells the undescribed subnets again

**Open.** It costs time, and gives no wrong answer.

**Found by** an independent tester (a model), with a profiler, at ten times Larkspur on separate machines. The rebuild took 57 to 100 s where an
earlier build took 17, and `Undescribed.of` had 65 to 90% of the rules' thread while reads went on.

**Cause.** A subnet that has addresses but no row may lie anywhere, so a read must know which IP versions each such subnet has. The answer is
kept for one position of the log. In a storm the position moves between any two reads, and many subnets are not yet described.

**The fix to make.** Keep each subnet's versions as its rows come and go.

**Test.** The expected failures of `tests/work/test_gate.py`: a read spells 960 cells in a cloud of 4 racks, and 8,160 in one of 16.
