# Under plain libvirt, a VM loses its owner and a host its capacity

**Found by** an independent tester (a model), who used 0.4.0 as a hosting company would. Fixed.

**How it showed.** With a current backup, `diff` printed `name: webshop -> i-0001, project: acme -> (none)`. `list vm --project acme` was empty, and so was the export's `project`.
A host whose script gave no capacity had `FREE VCPUS -8`, though the backup gave it 256, so a complete cloud could make no VM.

**Cause.** A report replaced the backup's whole row, blanks and stand-ins included.

**Fix.** [A blank is no report](../made-up-ids.md). Reads, lists, filters, diffs, placement and exports take such a value from the backup, and mark it.
The roll call had its own copy of the rule for room, which the first fix missed. There is one now.

**Cost.** An owner who has changed since the backup reads as before, unless the site keeps owners in its domains' metadata.

**Test.** tests/ledger/test_blanks.py, and tests/real/machines/test_plain_cloud.py.
