# The repair keeps a retyped volume's former kind

**Found by** an independent tester (a model). Open.

**How it shows.** An owner retypes a volume after the dump, and attaches it. The report says only that it is `in-use`, and nothing is locked.

1. It was made single-attach. Before the loss, nova refuses it to a second VM. After the repair that request succeeds, and two running guests can write to it.
2. It was made multi-attach, and two VMs have it. cinder now has a single-attach volume with two attachments. A resize stops the guest, fails at cinder, and leaves it off in `ERROR`.

**The promise.** Promise 5: no single-attach volume is given out twice. docs/openstack.md: "A value of the dump stays only if an old one is harmless."

**Cause.** `repair/policy.py` calls `volumes.multiattach` harmless. Each domain shows the kind as `shareable`, but `repair/volumes.py` uses that only for a volume that it adds, and `verify` does not compare it.

**Test.** tests/real/cloud/test_volumes_through_two_repairs.py shows the first way. Its control retypes before the dump. The resize was seen once, with no control.
