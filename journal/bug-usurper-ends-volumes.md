# A copy of a paused storage agent made its volumes read absent

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A storage agent was paused, with its connection open. An empty machine with a copy of its folder connected.
Its volume, which was still there, read `absent`. So does a local volume of a hypervisor. This breaks promise 4 and V21.

**Cause.** Only `stays.take_untold` reads `Source.usurped`, so only VMs and ports are doubted. Every other row of the paused
machine ends as after a restart.

**Test.** `tests/ledger/test_usurped_host.py`, expected to fail.
It replaces the finder's test on real processes, whose outcome depended on timing.

**Not fixed**, and not tried. Volumes have no flights, and `abandon` takes none. So a fix needs a doubt of their own, and a command
that ends it.
