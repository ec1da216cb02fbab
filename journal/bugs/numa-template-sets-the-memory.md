# A template's NUMA cell sets the VM's memory

**Found by** an independent tester (a model). Fixed.

**How it showed.** A request for 128 MiB read `created`, with 512.

**Cause.** libvirt sums the cells, and nothing compared the result.

**Fix.** The domain is read back before it starts. If its size differs, it is undefined and the request is refused.

**Cost.** Such a template serves one size.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `numa_template_sets_the_memory` and its control pass.
