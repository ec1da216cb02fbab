# A second repair gives a deleted firewall rule back to a host that was dark

**Found by** [the oracle](../openstack-oracle.md), seed 102, where `verify` refused the second repair. Fixed.

**How it showed.** A rule is deleted after the dump. In the first repair, the ports of reporting hosts leave its group. A dark host's port cannot. Once that host reports,
the second repair only notes that the port "will pass more than it was seen to", and neutron opens it.

**Cause.** A host that has been isolated lacks the rules made in the meantime, so the repair let the database win over it for every rule.

**Fix.** The database wins only for a rule that is newer than the last repair. Each repair advances every revision by 100,000, so such a rule has a lower one, and no clock is needed.
`verify` had the opposite fault: it took every host for current, and so refused a rule that was truly newer. The repair now tells it which hosts may be behind.

**Cost.** A dark host's port that joined an older group in the meantime leaves it again, and the report says so. So does one whose group gained a rule between two repairs that it was dark for.

**Tests.** tests/openstack/test_host_that_was_dark.py and tests/real/machines/test_verify.py.
