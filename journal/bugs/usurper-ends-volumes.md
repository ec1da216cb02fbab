# A copy of a paused storage agent made its volumes read absent

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A storage agent was paused, with its connection open. An empty machine with a copy of its folder connected.
Its volume, which was still there, read `absent`. So does a local volume of a hypervisor. This breaks promise 4 and V21.

**Cause.** Only `stays.take_untold` reads `Source.usurped`, so only VMs and ports are doubted. Every other row of the paused
machine ends as after a restart.

**Fix.** If the first report of another machine lacks a volume, the host is unsure of volumes and attachments (`ledger/displaced.py`). It then counts as silent for those,
so the exports that it lacks prove nothing either. A registrar's bindings had the same fault, and make it unsure of addresses. The doubt ends when the first machine
reports again, with `abandon HOST`, which the queue offers, or when the host is retired. A flight for each volume was dropped, since that covers no export or binding.

**Test.** `tests/ledger/test_usurped_host.py`.

**Cost.** While the doubt stands, no deleted volume reads `absent`; for a registrar, its subnets wait as if it were silent. A storage or registrar agent that is moved to
another machine needs one `abandon` if a volume or a binding was removed meanwhile.
