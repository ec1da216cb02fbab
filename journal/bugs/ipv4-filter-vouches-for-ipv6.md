# A filter for IPv4 vouches for IPv6

**Found by** an independent tester (a model). Fixed.

**How it showed.** A card had `no-ip-spoofing`. Its network's subnet of IPv6 needed no seal.

**Cause.** One rule on `$IP` counted for both versions.

**Fix.** IPv6 needs a rule on `$IPV6`, or to be dropped whole, as `clean-traffic` does. Otherwise the host lists `NETWORK/ipv6`, which closes only subnets of IPv6.

**Cost.** A store of 0.5.0 does not know that word, so replicas are upgraded first.

**Tests.** tests/machines/test_reach.py. The tester's script `ipv4_filter_vouches_for_ipv6` and its control pass.
