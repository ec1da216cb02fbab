# A host with wide rows could never report

**Found by** an independent tester (a model), part: ledger.

**How it showed.** A storage node with 33,000 volumes of 2.2 KB each was turned away at every try, far below the limit of a report.

**Cause.** Agents cut blocks by rows alone, and a gateway refuses a block of over 64 MiB, or of over 256 Mi characters when spelled out.

**Fix.** `blocks.fitted` halves a part until it is within both. The agent's prepared first report had its own cutting, and uses it too.

**Test.** `tests/agent/test_wide_rows.py`.

**Cost.** A part that is too wide is built twice. Counting characters would double the cost of every large block, so it is done only when a
bound from the block's size allows an excess.
