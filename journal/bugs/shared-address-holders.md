# Exports and diffs took the holders of a shared address for one

Found by an independent tester (a model), whose part was the clients.

**How it showed.** Every holder got one holder's attributes. A holder on a silent host had no row, so the next backup lacked
it. `diff` showed no change when a holder was deleted. And a `shareable` disk on two VMs failed every SQL export.

**Cause.** The census pairs the two sides by address, and one row that is met stands for all. The SQL check knew only the
volume's flag, where the ledger also accepts attachments that all say `shareable`.

**Fix.** `queries/holders.py` pairs them by port, for the addresses that the backup calls shared. A holder whose port is
unconfirmed gets a row. One that is gone gets none, since the repair takes an `absent` row as a free address. The SQL check
accepts a disk that all its live attachments call shareable, and still refuses a mix.

**Tests.** `tests/export/test_truthful.py`. A test in `tests/ledger/test_diff.py` had such a lost holder and expected silence on it.
It now expects `gone`.

**Cost.** Exports and diffs scan one more column of the backup, and make a Python call for each shared row. Not measured.

**What the fix broke.** The drill's checker judged each row by its address, so it objected to an `unknown` holder beside a live
one. The default drill passed, and only an estate made for the case showed it. The checker now judges such a row by its port, and
accepts a row with no source while a request in that subnet has no outcome: `tests/estate/test_check_holders.py`.
