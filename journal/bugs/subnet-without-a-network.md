# A subnet whose row has no network gives out addresses that are live in an overlapping one

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** subnets.csv has only its required columns, `subnet` and `cidr`, and no agent describes the subnet s. A VM has an address of s, on
a port of the network n. A newer subnet with the same range is on n too, and 10.1.0.10 is live there. A provision in s gets 10.1.0.10. The new
port has no network, so no conflict shows afterwards. It needs an `exec` source that wires a port by its subnet: by the code, a hypervisor that
lists its `creates_on` is passed over. With `network` in the file, the request is refused.

**The promise.** Promise 5, and docs/evidence.md: "Subnets whose ranges overlap on one network share their addresses", and a subnet that nobody
describes "overlaps everything on its ports' network".

**Cause.** `Spaces.namers`, `mates` and `neighbours` in `ledger/spaces.py` went by the network in the row of the subnet that is asked for, and took an
empty one for a network's name. `may_be_on` then found every port that has a network to be elsewhere. A
subnet with a network did heed the addresses of one that has none.

**Fix.** `Spaces.networks` gives such a subnet the networks that its ports show, in reports or the backup, and those of its other rows. On each it heeds
what is named, reserved or a gateway, needs the overlapping subnets' proofs, and binds at their registrars. If nothing shows a network, it gives out no address that any
subnet names. The other direction had a like gap: a subnet with a network now heeds the gateway of one with none. All this is under `Notes.thorough`.

**Rejected.** Refusing every provision there would close subnets that overlap nothing. With no network known, binding at every registrar whose
range overlaps would write into the networks of all tenants that use that range.

**Cost.** While nothing shows its network, the subnet loses the addresses that other tenants use in the same range. The new port still names no network.

**Tests.** `tests/outsider/test_subnet_without_a_network.py` and `tests/ledger/test_backup_gaps.py`.
