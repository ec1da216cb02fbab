# Two gateways pass for one

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A port admits its subnet, and a group with a member whose pair is a `/0`. A newer rule for a second such group was lost, and a deleted one came back, both unannounced.

**Cause.** Every member's `/0` was compared as the same address, and the subnet's rule covered the members' own addresses.

**Fix.** `Members.has_gateway` asks for a list that has both the `/0` and that member's own address, or for a rule that admits anyone. Both directions of the comparison use it.

**Cost.** If the second group is newer than the dump, the repair is refused, as for any newer group with such a member.

**Test.** `test_one_gateway_does_not_pass_for_another` in tests/openstack/test_gateways.py.
