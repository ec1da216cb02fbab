# The diff calls a built reservation's address gone, or leaves it out

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** A scheduler reserved two addresses and built its VMs with unfiltered cards. The export had both on those cards. `changes.jsonl` said that one, which a deleted VM had had, was `gone`, and lacked the other. So did the customer's report.

**Cause.** Only the reservation ties such an address to its card. Reads and exports ask it, but the diff went by the agents' rows and the backup's alone.

**Fix.** The diff takes those addresses from where the export does, and lists them last. `compare` has its own check of them, and leaves them out.

**Test.** tests/ledger/test_reserved_on_plain_libvirt.py, for a fresh and a reused address, page by page. Both failed without the fix.

**Cost.** A diff judges each held address once more. Not measured.
