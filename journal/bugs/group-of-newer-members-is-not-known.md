# A group whose members are all newer than the dump becomes a rule for each address

**Found by** [the oracle](../openstack-oracle.md), seed 216, under Open vSwitch. Open.

**How it shows.** All of a project's VMs were replaced after the dump. Their ports get `recovered-…` groups, with a rule for each listed address, and the report names those ports.
The same guests are admitted. But each rule outlasts its member, and admits whoever gets that address next. A member on no host loses its admission.

**Cause.** A host shows a group only as a list, and a list is told by the members that the dump knows.

**What was tried.** Nothing yet. Guessing the default group could admit strangers. A fix to try: one recovered group for all the listed ports, with a rule that names itself.
[Reading each VLAN apart](another-vlans-members-are-admitted.md) probably made this likelier, since a former VLAN's flows could list a member of the dump.

**Test.** An expected failure in tests/openstack/test_lists_of_members.py.
