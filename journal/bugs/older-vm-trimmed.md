# After a restore, a request took an older VM with its id for its own

Found by the simulator: `long` seed 42000397, among fresh `mix` seeds.

**How it showed.** A request names the id of a VM that exists. It is still open when the store is copied, and the store is restored. The VM then
changes, and history drops its first row. The request stays `uncertain` until `abandon`, where it should be refused with `vm-exists`. The queue offers
`plan delete` for that VM, which the request never made.

**Cause.** `made.may_be_its_own` told an older VM by the log position of its earliest row. That row does not last.

**Fix.** The job notes, when it is asked, whether a VM with its id had been reported.

**Test.** tests/ledger/test_older_vm_trimmed.py, which failed before with history trimmed. Its first version passed without the fix, because
the trim came too early to drop the row; it now asserts that the row is gone. The seed passes.

**Cost.** One lookup for each request. A job in an older snapshot is judged as before.
