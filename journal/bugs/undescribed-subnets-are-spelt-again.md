# Each read of an address spelt the undescribed subnets again

**Fixed.** It cost time, and gave no wrong answer.

**Found by** an independent tester (a model), with a profiler, at ten times Larkspur on separate machines. The rebuild took 57 to 100 s where an
earlier build took 17, and `Undescribed.of` had 65 to 90% of the rules' thread while reads went on.

**Cause.** A subnet that has addresses but no row may lie anywhere, so a read must know which IP versions each such subnet has, and whether a port
shows its network. The answer was kept for one position of the log. In a storm the position moves between any two reads, and many subnets are not
yet described. The list that came out was nearly always empty: all the spelling was to learn that an IPv6 subnet has no IPv4 address, and the reverse.

Five more caches of address spaces were dropped at each position, or rebuilt whole at each new subnet.

**The fix.** `rules/addresses/crowds.py` keeps the groups, and looks again only at subnets that were *stirred*: by a change of their description,
by an address or port of theirs that ended or changed, or by a new row of an IP version that they lacked. A new row alone stirs nothing, since it
cannot take a network away. The first idea, to stir on every new row, was dropped: one batch of reports touches most subnets.

Replaying one log of Larkspur (seed 7, 4,233 reads), the reads took 8.2 CPU s before and 1.0 after, with the same digest of answers.

**Tests.** `tests/work/test_gate.py` had three expected failures for it. `tests/ledger/test_crowds.py` compares what is kept with a ledger that
was never asked, after each step of random histories. It found [a-stray-that-returns-is-missed.md](a-stray-that-returns-is-missed.md) at once.
