# Under Open vSwitch, a newer rule is lost if the group that it admits has no member

**Found by** [the oracle](../openstack-oracle.md), seed 216. Open, but named.

**How it shows.** After the dump a tenant adds a rule that admits a group, and at the loss that group has no address of the rule's IP version.
The repair does not restore the rule. No traffic changes then, but the group's next member is shut out.

**Cause.** A host shows a rule's group only by its members' addresses. With none, its agent reports the rule as `memberless`, and nothing tells which group it names.

**Tried.** Taking the group that the same traffic has in the other version of IP [admitted the wrong group's later members](group-of-newer-members-is-not-known.md).

**What to do.** "Not recovered" names the port and the rule. Have its owner make the rule again.

**Test.** tests/openstack/test_lists_of_members.py, with an expected failure. It needs evidence that no agent reports yet.
