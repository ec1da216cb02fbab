# A host with many VMs and many mounts is blind for good

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A hypervisor has 100 stopped VMs whose qcow2 volumes rest on a template on a healthy file server, and some hundreds of unrelated
mounts, as network namespaces and containers make. Each scan passes its deadline of 5 s, so the host is unreachable and all its VMs read `unknown`.
With 500 mounts a scan took 0.6 s before 74d8bbe, and takes 6 s now. With none it took 0.5 s, and takes 1.5 s.

**Promise.** 6. Nothing is at fault.

**Cause.** `disks._mount_table` reads and parses all of `/proc/self/mountinfo` at every call of `is_local_file`, `shared_mounts` and `behind_mounts`.
`_on_server`, `is_template_of`, `other_names` and `_has_hard_links` call those several times for each image. Once for each look would do.

**Fix.** Each look reads the table once, and a path is compared only with the mount points that it starts with. It costs nothing: a mount that
comes during a look is seen by the next.

**Test.** tests/real/machines/test_many_mounts.py. It first depended on the scan's deadline, so a busy machine could fail it. With the same 100 VMs and 800 mounts,
it now counts the reads of the table, the processes and the calls in `disks`. That showed `shared_mounts` still filtering the table five times for each VM, which it now does once.
That version no longer checked that any VM reads `live`. It again ends with a real agent under its usual deadline, and now all 100 must read `live`.
