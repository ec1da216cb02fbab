# The repair was refused once every host had forgotten a member of a group

**Found by** [the oracle](../openstack-oracle.md), seed 3020. Fixed where the dump shows the moves.

**Cause.** Since 2025.1, neutron's agent drops a port that has left its host from its lists. A group's rule stood only if some host listed the whole group, and after moves in both directions none does.
Whether a host drops it is a race: seed 3020 did not do so in its next run.

**Fix.** A host's list also stands for the group if all of these hold:

- the lists that share a member with it have the whole group between them;
- no running member has two such lists, as a member of two groups would;
- each member that it lacks was on that host, by the dump's binding or by a migration on record, and does not run there now.

The repair's result binds each port to its present host, so the script's premises tell `verify` which hosts those ports have left.

**What failed.** Joining the lists that share a member, with no word on the moves, was taken back. It would also have let through a member that its owner had shut out, and tests/openstack/test_releases.py requires that refusal.
Next we took the hosts from the dump's members alone. A newer port with further rules then got a group of listed members in place of its own.

**Still refused.** A member that both came to a host and left it after the dump, or left it by being shelved before, is on no record. Repair with `--isolated @unrestored`, and sign for those ports with `--accept`.

**Cost.** None.

**Tests.** tests/openstack/test_releases.py and tests/real/machines/test_verify_both_ways.py.
