# An export unties a running guest's unseen address from its card

**Found by** an independent tester (a model). Fixed.

**How it showed.** A guest's host cannot see its address, so no `release` frees it. A store that was rebuilt from the export gave it to a new VM.
It took one of these: another VM had had the address for a while, a stale hold had named another port, the backup had two rows for it, or the card had a new id.

**The promise.** Promise 5, and docs/backups.md: no `release` frees such an address while its port exists.

**Cause.** The store ties an address to every port that the backup or an ended report gave it. The export has one row, with one port.
[An earlier fix](hold-hides-an-addresses-port.md) chose a better row in one case.

**Fix.** The column `kept_for` names the further ports that may use the address unseen, by their present ids. Reading an export gives each a row.
`compare` passes over those rows, or a store's own export would differ from it.

**Not chosen.** Showing the keeping port in `port`. An address may have two such ports, or be live on another. The tests found the same loss in that case,
and where the guest's host had not answered yet.

**Cost.** An export makes one more pass over its addresses, by columns: 14 of 197 ms of CPU for 200,000. An export of an earlier release has no such column, and cannot be mended.

**Test.** The first three in tests/export/test_no_surer.py.

**A regression,** found by a second tester (a model). Each seen holder of a shared address names every unseen one, so 500 of each gave the next store 250,500 rows, and its export took 59 s instead of 2.
Reading now makes one row for each port. The file itself still grows with the square: it had 9 MB.
