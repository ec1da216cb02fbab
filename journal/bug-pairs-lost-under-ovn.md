# Under OVN, the repair loses allowed address pairs that are newer than the dump

Open. Found by reading the repair.

**Cause.** Under Open vSwitch's firewall, agents read the pairs from flows. Under OVN they are in `port_security`, which no agent reads.

**Why it is not fixed.** The hypervisor's monitor could ask for that column of `Port_Binding`. But older southbound schemas are believed to
lack it, and a monitor that names an unknown column is refused whole, which would hide every port's address. A fix has to read the
schema first, or take the northbound port's column, and be tried on both. Neither has been tried.

**What to do.** Add the pairs again after the repair.

**Test.** `tests/machines/test_pairs_under_ovn.py`, expected to fail.
