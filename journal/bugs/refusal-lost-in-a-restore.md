# A request that was `refused` makes a VM after a restore

**Ended by [eras](../eras.md).** An id of an ended era is never refused, nor is a chosen id while a host may have its VM.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** the simulator, in about 13 of 100 `restores` seeds. The manual had it as a limit.

**How it shows.** A request is refused after the copy was made. The copy is restored, and the request is sent again. It is judged afresh, and may be `created`.
If it was open in the copy, it can be credited with the VM that its caller then asked for, on the same terms, under a new id.

**The promise.** 5: `refused` means that the request never makes a VM.

**Cause.** A refusal leaves nothing on any machine, and a request's id does not say [when it was made](requests-outlive-their-era.md).
