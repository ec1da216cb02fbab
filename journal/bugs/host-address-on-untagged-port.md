# A new VM gets its hypervisor's address, from an untagged internal port

**Found by** an independent tester (a model). Fixed.

**How it showed.** `networks` named a bridge of Open vSwitch, and the host's address was on its port `mgmt0`. It read `absent`, and was given out.

**Cause.** Internal ports counted only for a tagged VLAN.

**Fix.** They count for the untagged network too. Any other device may lead to the same wire, so the store also gives out no address that a host reports among its
`aliases`.

**Tried.** Holding each unplaced address of the host in every subnet, as a row under `*`. `diff` then listed every host's management address as created.

**Cost.** A tenant's subnet that overlaps the hosts' own range loses those numbers.

**Tests.** tests/real/machines/test_odd_layouts.py and tests/machines/test_kept_back.py. The tester's script `host_address_on_untagged_port` and its control pass.
