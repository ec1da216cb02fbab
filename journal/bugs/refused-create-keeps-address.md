# A refused create keeps its address in libvirt's DHCP server

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its second port could not be served. The first one's entry stayed for good.

**Cause.** Only libvirt's own errors led to the clean-up.

**Fix.** Rollcall's refusals do too.

**Cost.** None.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `refused_create_keeps_address` and its control pass.
