# An export that serves as a backup forgets which host has an address with no port

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** A hypervisor's `exec` source reports an address with no port, such as a virtual IP, in a subnet whose registrar has not bound it. The export
has it `live` on that host. The next store is rebuilt from that export while the host is dark. The address reads `reserved`, and the queue offers
`release --all`, saying that what a silent host may have is not among them. After that a new VM gets it. If the address has a port, it reads
`unknown` and is not released.

**The promise.** Promises 4 and 5. The exception for an address that its registrar never bound holds only if "no backup or report puts [it] there".

**Cause.** `_listed_hosts` and `_loose_rows` in `ledger/absences.py` took a backup's address with no port for a reservation, and never read its `host`.
So a plain backup with that column failed alike. `strip_verdicts` in `backup/leftovers.py` also emptied the column in an export.

**Fix.** An address whose port the backup does not place is where its own `host` says (`ledger/whereabouts.py`, under `Notes.thorough`). It reads `unknown`,
and no release frees it, until that host has answered or is retired. Reading an export keeps the host of an address that has no port and is not `reserved`.

A name in that column does not make a host expected: an address list from another tool may have a guest's DNS name there. An export lists all its hosts.

**Cost.** An export that has such an address gets a new backup id. To give it again to a store that 0.4.0 loaded it into takes `--replace-backup`.

**Tests.** `tests/outsider/test_export_forgets_an_addresses_host.py` and `tests/ledger/test_backup_gaps.py`.
