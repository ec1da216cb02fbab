# A lock that an owner set after the dump is lost

**Found by** a developer (a model), as a limit of the repair. Open.

**Cause.** nova keeps a lock in its database alone. A cloud with such a lock and one without give the same dump and the same export.

In the source of Zed and 2026.2, only the API, the conductor, `nova-manage`, notifications and the database's models use a lock. The compute service and its libvirt driver never do,
so no domain, config drive or file on a hypervisor has it. Notifications and `instance_actions` do, but the first are not kept and the second is lost with the database.

**Why it stays.** The only safe value is to lock every VM, which `--lock-all` does. As the default, it would make every owner's next request fail, in any cloud. Binary logs have the true locks.

**An attempt.** We built that default, and undid it. It restores no lock: it gives every other VM a wrong value, so that no ordinary cloud comes through without a person.
Checks that excuse a locked VM also passed without checking anything.

**Test.** Every report names the loss, and `--lock-all`. A test of that, and an expected failure, are in tests/openstack/test_values_that_act.py.
