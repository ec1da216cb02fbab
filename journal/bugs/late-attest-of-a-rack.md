# A late attest of a rack undid the readmission of a host that only its cables name

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** An `attest` of a rack, with `after`, arrived behind a `readmit` of a host that is known only from a cable in
that rack. It was carried out, and an address was granted on its strength. For a host of the roster it is `overtaken`.

**Cause.** `lateness.admit` takes the hosts of a rack from `topology.racks`. `hosts._chosen` also acts on those with no rack that
are cabled to its switches.

**Test.** `tests/outsider/test_late_attest_of_a_rack.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** Both ask `hosts.meant` which hosts a decision is about. It costs nothing.
