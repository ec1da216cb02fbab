# A clustered cinder lost every newer volume

**Found by** an independent tester (a model), with two hosts that serve one backend over one Ceph pool.

**Cause.** A newer volume was added only if exactly one of cinder's `host` values had its pool. In a cluster each volume names whichever host made it.

**Fix.** Hosts with the same backend and pool after the `@` are one backend, and the volume goes to the first that is enabled. Two backends of different names on one pool still leave it unadded and named, since their types may differ.

**Test.** tests/openstack/test_differences.py.
