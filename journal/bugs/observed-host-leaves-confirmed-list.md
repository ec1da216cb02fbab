# A roster that is only observed takes a host off the confirmed list

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** Run `rebuild --observe --roster FILE`, where the file names a dark host, and then `roster confirm`, which answers "Confirmed the list of 2 hosts".
Observe again with a file that lacks that host, and rebuild. The list still counts as confirmed, but the host is no longer on it: `cloud` reads `complete`,
and the host's address is given out. If a backup named the host, it stays although that backup is dropped.

**The promise.** 4 and 5. Every word that the operator confirmed was true, and docs/cli.md says that `--observe` confirms no roster.

**Cause.** `roster.confirmed` keeps the hosts that are known from the backup, but not those in `Map.observed_hosts`. The next roster that comes with an
order drops them in `_forget_observed`, and `State.roster` stays true.

**Fix.** `roster confirm` keeps the observed hosts on the list as it keeps the backup's. No release has observed hosts, so no stored log changes.

**Cost.** A mistyped name that was observed and then confirmed must be retired. Once its row is dropped it has no rack, and counts in every one.

**Test.** `tests/outsider/test_observed_host_leaves_confirmed_list.py`.
