# A new VM gets an address that an anycast or stopped DHCP server may lease

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** On libvirt, a provision in the range of a second hypervisor was `created` if both had one gateway address on one VXLAN, or if that network was stopped.

**Cause.** Servers with one address passed for separate copies, and only running networks reported a range.

**Fix.** A server's name includes its machine if its bridge has any port but the guests' cards. Stopped networks report their ranges too.

**Cost.** Hosts that share a wire and a range give out no address in it. An unused network must be undefined to free its range.

**Test.** tests/real/machines/test_what_outlasts_a_scan.py.
