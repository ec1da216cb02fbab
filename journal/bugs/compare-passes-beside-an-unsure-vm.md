# `compare` passed beside a VM that may have more

**Found by** an independent tester (a model): `operator/compare_passes_beside_an_unsure_vm`. Fixed.

**How it showed.** A database that had a volume as free matched, while the store refused that volume.

**Cause.** It read hosts' doubts, but not VMs'.

**Fix.** Such a VM makes its host `unknown`.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** That doubt must be ended before `compare` passes.
