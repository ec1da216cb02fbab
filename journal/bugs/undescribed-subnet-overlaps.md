# A subnet that nobody describes may overlap another

**Found by** a developer (a model), [by reading](networkless-subnet-and-a-dark-rack.md). Open.

**How it shows.** No row describes the subnet, and its ports show no network. It may reach a dark rack, and have the range of a subnet that gives addresses out.
Only those that it names are held back.

**Cause.** `Spaces.possible_neighbours` needs a range or a network.

**No fix was built.** To count it as everyone's neighbour would let one stray row close every subnet while any rack is dark.
Untried: count it where one of its addresses lies in the other's range.

**Tests.** tests/ledger/test_undescribed_subnet.py, expected to fail.
