# A reserved multi-attach volume went to a second project

**Found by** a developer (a model), by reading. Reproduced in the ledger's tests, and not on processes. Fixed.

**How it showed.** A multi-attach volume had no project and had never been used. One project reserved it, and another was then given it too.
The first was already told `reserved`, so both could build on one disk.

**Cause.** A volume's owner came from reports and the backup alone, and neither shows a VM that is yet to be built.

**Fix.** `owners.for_grant`, which every grant and every later check of one asks, falls back on the projects of the requests that hold the volume, and of creates that may yet take effect.

**Cost.** The second project is refused until the first has cancelled, unless it names `--volume-project`.

**Tests.** tests/ledger/test_promised_volumes.py. Four of its seven cases failed before.
