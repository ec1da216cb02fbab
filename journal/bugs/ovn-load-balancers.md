# Under OVN, a floating address with port forwarding was given out

**Found by** an independent tester (a model), part: machines.

**How it showed.** It read `absent` with the cloud `complete`, and a provision got it.

**Cause.** neutron makes port forwarding a load balancer, with no port and no NAT rule. `Load_Balancer` was not read.

**Fix.** The monitor follows that table, and each of its addresses that no port has is held in every subnet.

**Test.** `test_an_address_that_ovn_forwards_is_held` in tests/real/machines/test_network.py.

**Cost.** Such an address is also held on other networks that use the same range.
