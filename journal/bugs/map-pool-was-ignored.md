# Rollcall gave out addresses that a map kept back

**Found by** an independent tester (a model), on a schema of its own. Fixed.

**How it showed.** The database had an address as `blocked`, so the map's `read pool` lacked it. `rollcall reserve` gave out that very address, and the repair then marked it as used.

**Cause.** `pool` and `withheld` were written for the repair's checks. The conversion to a backup dropped both, so the store saw a whole free range.

**Fix.** The conversion adds to each subnet's `kept_back` whatever is neither taken nor offered. It asks the function with which the repair finds what the application might give out, so the two cannot part.
`allocation_pools` would not do, since an agent's pools outrank the backup's.

**A trap.** A standby refuses a backup in which a whole column has become empty. That would happen on the night after the last withheld range is released. So the column always has the range's own address, which nobody is given anyway.

**Cost.** A dump that is taken while an earlier repair withholds a subnet keeps Rollcall from that subnet too. `rollcall subnet add` gives another.

**Test.** tests/maps/test_kept_back.py.
