# A start resumes old memory over a newer disk

**Found by** an independent tester (a model), with the script `field/start_resumes_stale_memory`. Fixed.

**How it showed.** A suspended copy read `stopped`. Its start took a counter on the volume from 331 back to 21.

**Cause.** libvirt's `create` restores a managed save, and `starts` did not read `saved`.

**Fix.** A suspended VM is not started. The refusal names `virsh managedsave-remove`. Nothing shows whether its disks were written since, and to drop the memory unasked would lose data too.

**Cost.** A VM that could safely resume must be resumed by hand.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
