# A request is credited with a lost request's VM that differs only in its volume

**Ended by [eras](../eras.md).** The port's id shows which request made a VM.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: the fixes to whom a VM is credited.

**How it shows.** A request makes a VM with a volume, and is lost in a restore. The epoch is advanced. Before the VM's host has reported, a second request names that VM id
with no volume, and is open through a power cut. It is `created`, with a VM that has the other's volume attached. The maker, repeated, gets `history-lost`.

The other way round, which was run once, the second request asks for a volume that the VM lacks. It stays open until `abandon`, and the queue offers `plan delete` of the maker's VM.

**The promise.** docs/api.md gives `made-before` if that VM "has other terms". And `created` is false.

**Cause.** `made._has_other_terms` compares size, labels, subnet and address, but no attachments. `made.whole` looks for an attachment only if the request names a volume.
By the code, a request that was open in the copy meets the same. It is what remains of [an earlier bug](power-cut-credits-another-request.md).

**Fix.** `made._has_other_volumes` compares the attachments, both ways, for a request whose VM this history has not ordered. It then gets `made-before`. A volume's other id, and an image that it rests on, do not count.
The rule hangs on `Ask.heedful`, so older logs keep their answers.

**Still open.** A VM whose create is in the copy, and that has the address reserved there, is still taken for the request's own, whatever its volumes. That is wrong if the create failed in the lost history,
and another request then got the same VM id, size and address. The second test of `tests/ledger/test_rival_requests.py` shows it in the ledger, and is expected to fail. In its control, the size differs.
Nobody has run it on real processes, and no fix was tried.

**Cost.** A request that made its VM only in a lost history gets `made-before`, not `created`, if that VM has since been given a further volume.

**Test.** `tests/outsider/test_credited_despite_a_volume.py`. In the control, the size differs. `tests/ledger/test_older_makers.py` has both directions, and a request that was open in the copy.
