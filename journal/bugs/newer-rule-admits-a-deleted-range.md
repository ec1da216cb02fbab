# After the repair, a newer rule admits the range of a deleted member

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A group has two VPN servers, and one has an allowed pair for its clients' range. After the dump that one is deleted, and a database gets a rule for the group.
It admits just the other server. After the repair it admits the whole range as well. It is not locked, and the report does not name it.

**Promise.** docs/openstack.md: a port that seems gone "leaves a group whose rules would admit its allowed pairs again", and a port gets the rules that its host enforces.

**Cause.** This is what remains of [an earlier bug](deleted-members-range-returns.md). `Security._drop_gone_members` runs first, and sees only the dump's rules on the dump's ports.
`_lacking` later writes a rule that names the group, and nothing compares that rule's members with the host's list. By reading, a newer VM that joins a group with such a rule is hit too.

**Fix.** `_drop_gone_members` also goes by the rules that hosts enforce, on any port, so the deleted member leaves the group and the newer rule can name it.
A member that is not gone, as on a silent host, must stay. So `_lacking` names a group only if the host admits all its members' pairs, and otherwise writes a rule for each listed address.

**Cost.** Such a rule does not follow the group's later members.

**Test.** tests/real/cloud/test_second_thoughts.py, `db-later`. It passes for a rule from before the dump.
tests/openstack/test_later_actions.py has a deleted member and a silent one, on a sample dump.
