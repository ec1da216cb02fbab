# Lists and searches left out what `get` shows

Found by an independent tester (a model), whose part was the clients.

**How it showed.** A VM on two hosts was in only one host's list, so the other looked safe to switch off. `list volume
--project` missed volumes whose project comes from the backup. `search` missed an address in the subnet `*` or in one that nothing
describes, and stopped at 100 in silence.

**Cause.** Filters looked at one stored row, and not at what the reading shows. Search tried only the subnets that it knew.

**Fix.** A contested resource passes a filter if any current report does. A project that the agent cannot see is the backup's.
Search scans the column of addresses, and the command says when there may be more. The limit stays: a large project would time out.

The ledger's fuzzer then listed a backup's address, `::ffff:10.0.0.1`, that no read could meet. `rollcall rebuild` never sends such
a spelling, but the API took it. A part that has one is now refused.

`list ip` also counted a shared address once for each holder in 0.3.0. That was already mended, and `tests/ledger/test_cursors.py` holds it.

**Tests.** `tests/export/test_truthful.py`, `tests/ledger/test_search.py`, `tests/cli/test_search.py`, `tests/api/test_parts.py`.

**Cost.** A search for an address scans every address. Not measured.
