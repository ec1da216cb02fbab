# A deleted rule returned in any group with no running port

**Found by** an independent tester (a model), by reading. Fixed.

**How it showed.** An owner deleted "SSH from anywhere" after the dump, in a group whose VMs were stopped or yet to be made. The repair kept the rule, and named the group under "Kept as in the dump".
The next VM in that group was open to all. The oracle took the naming for an excuse.

**Cause.** Only flows could refute a rule, and an idle group has none. The same held for a stopped port that had left an open group, and for a deleted rule that a wider one hid.

**Fix.** [What no running port confirms is withheld](../security-groups.md), with a file that puts it back.

**Cost.** A VM that starts in an idle group is shut in until then.

**Tests.** tests/openstack/test_withheld_rules.py and test_random_groups.py, and on a real cloud tests/real/cloud/test_groups_at_the_edges.py.
