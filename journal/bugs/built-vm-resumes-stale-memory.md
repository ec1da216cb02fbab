# `plan start` resumes the saved memory of a VM that Rollcall built

**Found by** an independent tester (a model). Fixed.

**How it showed.** After `virsh managedsave`, `plan start` of a provisioned VM read done, and the guest resumed. For any other guest it is refused.
[start-resumes-stale-memory](start-resumes-stale-memory.md) shows what that does to a volume which another copy has written meanwhile. This test does not repeat that part.

**The promise.** docs/queue.md: a start is refused if the VM "is suspended, since its memory may be older than its disks".

**Cause.** `_add_created_vm` in agent/machines/hypervisor/rows.py copies only `vcpus`, `ram_mb` and `leftover` from the domain. So the row lacks `saved`, by which `starts._to_the_vm` refuses.

**Fix.** The row has `saved`, and `calls._start` itself refuses a domain with a managed save.

**Cost.** None.

**Test.** tests/real/machines/test_built_vm_resumes_stale_memory.py, with its control.
