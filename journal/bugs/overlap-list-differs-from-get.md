# With overlapping subnets, an export says `absent` of an address that `get` calls `reserved`, and a list breaks its
own filter

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** Under load, a list and an export of one log position disagreed. An address is used and released
under one subnet, and then used and left under another of its network. `get` says `reserved` under both. The export has
it `absent` under the first, and `list --state absent` returns a reading whose state is `reserved`. Under load, an
address that was in use under one subnet was also exported as `unknown` under the other, and `list --state unknown`
returned it as `live`.

**Cause.** `readings.read` asks `identity.locate` which key answers, and the census judges each key alone.
`census.to_show` hides only `absent` and `reserved` entries, and only if a rival has a claim. `lists._select` filters
by the label of the census, and `_read_all` then reads the entry again.

Shown by `tests/outsider/test_overlap_list_differs_from_get.py`.

**Fix.** `census.to_show` asks `identity.locate` of each entry that is not live in a subnet that overlaps another, and
drops those that a read would answer under another id. Giving them the other's state instead would show one address as live twice.

**Cost.** A Python call for each such entry, not measured. The backup's row under the other id is not exported.
