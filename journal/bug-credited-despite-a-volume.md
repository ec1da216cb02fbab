# A request is credited with a lost request's VM that differs only in its volume

**Found by** an independent tester (a model), part: the fixes to whom a VM is credited.

**How it shows.** A request makes a VM with a volume, and is lost in a restore. The epoch is advanced. Before the VM's host has reported, a second request names that VM id
with no volume, and is open through a power cut. It is `created`, with a VM that has the other's volume attached. The maker, repeated, gets `history-lost`.

The other way round, which was run once, the second request asks for a volume that the VM lacks. It stays open until `abandon`, and the queue offers `plan delete` of the maker's VM.

**The promise.** docs/api.md gives `made-before` if that VM "has other terms". And `created` is false.

**Cause.** `made._has_other_terms` compares size, labels, subnet and address, but no attachments. `made.whole` looks for an attachment only if the request names a volume.
By the code, a request that was open in the copy meets the same. It is what remains of [an earlier bug](bug-power-cut-credits-another-request.md).

**Test.** `tests/outsider/test_credited_despite_a_volume.py`, a strict expected failure. In the control, the size differs.
