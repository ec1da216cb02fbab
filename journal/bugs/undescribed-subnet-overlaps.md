# A subnet that nobody describes may overlap another

**Found by** a developer (a model), [by reading](networkless-subnet-and-a-dark-rack.md). Fixed.

**How it showed.** No row described the subnet, and its ports showed no network. It may reach a dark rack, and have the range of a subnet that gives addresses out.
Only those that it named were held back.

**Cause.** `Spaces.possible_neighbours` needed a range or a network.

**Fix.** Such a subnet is a possible neighbour of every subnet of its IP version, so grants, reads and scopes all need its proof too.

**What lost.** Counting it only where one of its addresses lies in the other's range. A /16 with one known address can contain a /24 that has none of them.

**Cost.** One such row closes every subnet of that version while a hypervisor is silent. The refusal names the subnet. Describing it, or `attest`, ends that.

**Tests.** tests/ledger/test_undescribed_subnet.py, for the backup and for an agent. It failed before the fix.
