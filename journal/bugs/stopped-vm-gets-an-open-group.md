# A newer stopped VM got its project's default group, however open

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** The VM's flows are gone, as after its host's reboot. The repair put its port in `default`, and left it unlocked. Its next start would admit all that this group does.

**Cause.** Only a running VM was locked for that guess.

**Fix.** A stopped one is locked too, if the group admits anyone but its members.

**Cost.** An operator must set its groups and unlock it.

**Test.** In tests/openstack/test_values_that_act.py. It reads the SQL and the report, with no OpenStack running.
