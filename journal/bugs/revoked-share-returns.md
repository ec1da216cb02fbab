# A network's share with every project came back

**Found by** an independent tester (a model). Fixed.

**How it showed.** After the dump, the share with `*` gave way to one with the network's only user. After the repair a project that had been shut out booted a VM there.

**Cause.** The repair took a share in use to stand. neutron ends one with `*` whenever other shares cover its users.

**Fix.** repair/shares.py withholds each share with `*` of a network or security group, and gives each project that is seen to use it a share of its own. An external network's share with a project that has no router there is withheld too.

**Cost.** Other projects cannot join a shared network until the operator applies that line of `restore-flags.sql`.

**External networks.** At first their share with `*` was only named, to spare new projects the wait. But a project that had been shut out could put a router there.
Now it is withheld too, and each project that has a router there gets a share of its own. A project with none cannot use the network until that line is applied.

**Other shares.** Those of QoS policies, address groups, scopes and subnet pools were at first only named, so a project that had been shut out of a pool could take its prefixes again.
Now all are withheld, also from their users. Nobody but the owner can make new use of one until its line is applied. This part has not been run under real services.

**Tests.** tests/openstack/test_policy.py, tests/openstack/test_values_that_act.py and tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
