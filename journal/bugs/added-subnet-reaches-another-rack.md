# An added subnet reached another rack

**Found by** an independent tester (a model): `clients/added_subnet_reaches_other_rack`. Fixed.

**How it showed.** `subnet add --rack "A 2"` let a VM be made in rack `A`.

**Cause.** The racks are stored with spaces between them, and every reading of that text counts.

**Fix.** The decision is refused if the text names another known rack.

**Tests.** tests/ledger/test_added_subnets_racks.py.

**Cost.** Such a rack must be renamed.

**A second shape.** That missed a rack `A` that appears later, and the same text in a backup or a report. Now no VM goes to a rack whose name
is only a part of another's in the row. Proofs still wait for both racks. tests/ledger/test_rack_that_appears_later.py failed before.
