# Long-deleted VMs read `moving` after a script told their departures again

**Found by** an independent tester (a model), part: clients' records under load. It was seen in one run, and has not been repeated.

**How it shows.** An `exec` script gave a restarted agent its machine's whole history, with migration ids. The ledger had trimmed those VMs, so each old
departure opened a flight, whose arrival no other host told again.

**Cause, by reading.** A store knows a repeated migration id by the VM's stays, which go with its last rows. Nothing in a script's change says how old it is, and
a departure that may be new must count as new. To know every repeat, the store would have to keep every id for ever.

**Outcome.** No code has changed, and there is no test. The manual does not allow such a script: `changes` are what happened since the last run, and each departure
is listed exactly once. But its warning spoke only of repeats with no id, and now covers this too. The libvirt source tells only what its own connection saw, and
`departures` only what no store has acknowledged.
