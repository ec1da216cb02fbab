# One mistyped name stopped every replica, or an agent's dialling

**Found by** two independent testers (models): `store/mistyped_host_stops_store` and `guards/mistyped_gateway_stops_dialling`. Fixed.

**How it showed.** After `replicas add --host .localhost`, every replica's log crashed at every start. An agent with such a gateway stopped dialling, and logged nothing.

**Cause.** Nothing checked the name. The resolver's codec raises `UnicodeError` for an empty label, and each dialling loop caught only `OSError`.

**Fix.** Every address goes through `split_address`, when it is taken and when it is dialled. That now encodes the name as the resolver will.
Its error is both a refusal and an `OSError`, so a name that is already saved counts as out of reach in every loop, with no change to each.
Catching all exceptions in the loops would have hidden real faults.

**Tests.** tests/api/test_bounds.py. tests/outsider/test_mistyped_replica.py stops a store of 0.5.0 in this way, upgrades it and removes the replica. Both scripts are right, with their controls.

**Cost.** An agent or gateway whose own config has such a name refuses to start.
