# An export calls a held address `absent` under an overlapping subnet

**Found by** an independent tester (a model), in the record of a load. Fixed.

**How it showed.** An address was used and released under one subnet, and then reserved under another that overlaps it. At one log position, `get` said `reserved` under the first, and the export `absent`.

**Cause.** A read asks who holds a key, and knows of overlaps. Exports and filtered lists went through the keys that are held, and so missed the other subnet's.

**Fix.** They also take each overlapping subnet that has a record of the address. `compare` accepts that row in a database, and does not demand it.

The same load once saw an export say `reserved` where `get` said `unknown`. A read takes its doubt from an overlapping subnet, and an export now does too.
Our first two tests of that passed without the fix: it needs a rival that has just left, before any roll call.

**Test.** tests/ledger/test_reservations.py, for a reservation and an open provision. Both failed without the fix.

**Cost.** One lookup for each held address and overlapping subnet. Not measured.
