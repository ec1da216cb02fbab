# A subnet's allocation pools are forgotten if the last agent to stop reporting it is one that cannot see them

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks rule 3 (addresses only from the pools).

**How it showed.** One agent reports the subnet with pools, and another without. Both stop reporting it, as when it
empties. If the one with the pools stops first, an address outside them, refused until then, is given out. In the other
order it is still refused.

See tests/outsider/test_pools_forgotten.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `Topology._unreport_subnet` keeps only the last row in `former_subnets`. Gateways are gathered apart, and
pools are not.

**Fix.** The last row that ended keeps the earlier row's pools if it names none and has the same range.

**Cost.** Pools that were removed on purpose stay until an agent states others.
