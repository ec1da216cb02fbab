# A silent host's VM that has left a group is admitted again

**Found by** a developer (a model), as a limit of [comparing a group's members](bug-repair-misses-later-members.md). Open.

**How it shows.** A VM leaves a security group after the dump, and its host is silent during the repair. The other hosts no longer list it, but its port stays
in the group, and the report says so. Their neutron agents then admit it again, until a repair for which its host has reported. No other VM gains anything,
since the address stays with that port. This was shown on the SQL, with no neutron running.

**Cause.** `Security._drop_former_members` cannot tell whether the port has left, been renumbered or been deleted.

**Tried.** The port left the group, and joined a `recovered-…` copy of its rules. That closed the firewall, but for good: nothing puts a renumbered port back
when its host reports, and a deleted VM leaves the copy behind. Withholding and then lifting must end as one repair does, so it was taken out.
A fix needs a record of the membership that it withholds.

**What to do.** If the report says that a port "is unseen, and stays in security group", and its VM must stay shut out, take the port out of that group.

**Test.** `test_a_former_member_on_a_silent_host_is_not_admitted_again` in tests/openstack/test_groups.py.
