# A request is refused as `subnet-full` because its host was chosen with no regard to DHCP ranges

**Found by** an independent tester (a model). Fixed.

**How it showed.** One hypervisor's libvirt network leases a whole subnet. A second hypervisor is on that network by a plain bridge.
Requests that name no host are refused at random with `subnet-full`, though the subnet is nearly empty. All that name the first host are `created`. 60201a99 refuses none.

**The promise.** A plain cloud gets new VMs, and a refusal has a true reason.

**Cause.** `_step` in decide/provision/placement.py chooses the host first, and takes the obstacle from `dhcp_ranges.narrowed` as final.

**Fix.** `_would_refuse` asks `dhcp_ranges.leave_none`, so such a host comes last.

**Test.** tests/real/machines/test_placed_away_from_its_dhcp_server.py, with its control.
