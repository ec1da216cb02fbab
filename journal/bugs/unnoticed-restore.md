# A restore that no agent notices passes for a power cut

**Ended by [eras](../eras.md).** No rule waits for a sign of a restore any more.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** the simulator, in about 4 of 100 `restores` seeds. The manual had it as a limit.

**How it shows.** The store is restored, and no agent objects, because each has lost its disk or has restarted before it synced its position. Until the epoch is advanced:

- An address or a VM id that the lost history gave to a silent host can be given out again.
- A request that was open in the copy is told `created`, with a VM that the lost history made for another request with that VM id. Its labels may differ, which
  [a noticed restore would see](credited-despite-a-volume.md). The true maker is then `refused`. Both answers outlast the advance.

**The promise.** 5.

**Cause.** Every rule for restores waits for a sign that there was one. Without it, open requests go on as after a power cut.

**What would end it.** To treat every cold start as a possible restore, so that [no request acts outside its era](requests-outlive-their-era.md).
