# A `#` in a client id hides its port's address

**Found by** an independent tester (a model). Fixed.

**How it showed.** With the client id `web#1` and its hypervisor silent, the address was given out.

**Cause.** Any `#` began a comment.

**Fix.** Only a whole line is passed over as a comment. Even where dnsmasq would cut a line, neutron has given the address to that port. Nor does `..` in an option keep
back a span any more, by which a tenant could fill a subnet.

**Cost.** An address in a comment at the end of a setting is kept back.

**Tests.** tests/machines/test_kept_back.py. The tester's script `dnsmasq_hash_hides_address` and its control pass.
