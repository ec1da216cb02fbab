# A silent host's VM that has left a group is admitted again

**Found by** a developer (a model), as a limit of [comparing a group's members](repair-misses-later-members.md). Fixed.

**How it shows.** A VM leaves a security group after the dump, and its host is silent during the repair. The other hosts no longer list it, but its port stays
in the group, and the report says so. Their neutron agents then admit it again. No other VM gains anything,
since the address stays with that port. This was shown on the SQL, with no neutron running.

**Cause.** `Security._drop_former_members` cannot tell whether the port has left, been renumbered or been deleted.

**Tried.** The port left the group, and joined a `recovered-…` copy of its rules. That closed the firewall, but for good: nothing puts a renumbered port back
when its host reports, and a deleted VM leaves the copy behind. Withholding and then lifting must end as one repair does, so it was taken out.

**Fix.** The port moves to a copy of the group, `withheld-…`, whose id is derived from the group's. That id is the record. Every repair first puts such ports back and deletes the copy,
and then judges them like any other: still unseen and unlisted, a port is withheld again. The port keeps its own rules throughout, and no further operator is needed.
A first version asked only the hosts that cannot be behind. After a first repair there may be none, and a port that had left came back. For these ports every host's list now counts.

**Cost.** While a host is silent, a project has one more group for each that an unseen port has left, also if its VM was only deleted. A rule that its owner adds to the group meanwhile does not reach
the port, and one added to the copy goes with the copy. A copy that a rule names is kept.

**Test.** `test_a_former_member_on_a_silent_host_is_not_admitted_again` in tests/openstack/test_groups.py, and on MariaDB
`test_an_unseen_ports_membership_is_withheld_and_ends_as_after_one_repair` in tests/real/cloud/test_sql.py.
