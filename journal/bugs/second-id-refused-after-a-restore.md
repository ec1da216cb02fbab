# A second request id went from `created` to `refused` across a restore

**Found by** an independent tester (a model), part: clients' records under load and faults, seeds 51023, 51025 and 51030.

**How it showed.** A VM was made, and the store copied. A second request id with the same terms was told `created`. After a restore it was repeated, and got `vm-exists` while the VM ran.

**Cause.** A new id with the maker's terms is told `created` only while the VM is `live` where it was made. Otherwise it was refused, as if no history could have answered it.

**Fix.** It gets `history-lost` if the store is `rolled-back`, or if a cold start that an advance followed came after the VM was made (`Created.index`).
Other terms are still refused, as every history would refuse them. The rule hangs on `Ask.heedful`.

**Test.** The last three in `tests/ledger/test_whose_vm.py`.

**Cost.** Such a request is also `uncertain` after a mere power cut and an advance. It makes nothing. Snapshots keep one more number for each VM made.
A restored store that [cannot yet tell that it was](restore-refuses-made-vm.md) still refuses.
