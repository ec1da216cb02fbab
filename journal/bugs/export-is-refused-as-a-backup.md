# No rebuild takes a store's own export

**Found by** an independent tester (a model). Fixed.

**How it showed.** `export` replaced the last good folder, and `rebuild` refused it. A subnet had about 2,700 scattered `kept_back` addresses,
or a script had told `gateway_firmware` as `17.3.4`, or a gateway as `fe80::1%eth0`.

**The promise.** docs/export.md: a CSV export can be the next backup, and may be the only one.

**Cause.** The export spelled every gap between kept-back addresses into `allocation_pools`, which then exceeded a field's 65,536 characters.
And two checks for slips in hand-written gateways also applied to exports, which have whatever agents told.

**Fix.** Pools that are too long are written without the gaps that the row's `kept_back` states. Of pools that are still too long, as in an earlier release's export,
the first count, and `rebuild` says so. Neither check of gateways refuses an export: the words that are addresses count.

**Not chosen.** Continuing the pools in `allocation_pools_part2`. The backup's second part would be joined to an agent's first, and allow too much.

**Cost.** Where pools are cut and no agent states any, later addresses are not given out. Where gaps are closed, a reader of the export must heed `kept_back`.

**Test.** `test_whatever_an_agent_tells_of_a_subnet_its_export_is_a_backup` in tests/export/test_no_surer.py, and the one after it.
