# Under OVN, a built VM's second address is missing from a complete cloud

**Found by** an independent tester (a model). Fixed.

**How it showed.** Rollcall builds a VM at 10.1.0.50, and its logical port is then given 10.1.0.60 as well. The cloud is `complete`, but 10.1.0.60
reads `reserved` and the feed omits it. If the first address is changed too, both read `live` and are in the feed. In one run with no `ovn` agent,
where the hypervisor read the southbound database itself, 10.1.0.60 read `absent` and was given to a new VM.

**The promise.** In a complete scope every live address appears exactly once. docs/feed.md: each change has the VM's addresses.

**Cause.** In agent/machines/hypervisor/rows.py, `_as_ordered` takes a port whose bound addresses include the promised ones for unchanged. That branch
of `_add_port` holds further addresses from `heard` and `allowed`, but drops those in `learned.bound`.

**Fix.** A port is as ordered only if OVN binds exactly the promised addresses. Otherwise it is reported as it is seen.

**Cost.** None.

**Test.** tests/real/machines/test_built_vms_second_address.py, with its control.
