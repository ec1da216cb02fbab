# A roster that 0.3.0 confirmed loses its dark hosts when the backup is replaced

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** Under 0.3.0, `roster confirm` with no file confirmed a list with a dark host that the backup names.
After the upgrade, `rebuild --replace-backup` with a backup that lacks the host forgot it. The roster still counted as
confirmed, so the cloud read `complete` and an address in the host's reach was given out. If 0.4.0 confirms, the host is
still waited for.

The test, with its control, is `tests/outsider/test_upgraded_roster_loses_hosts.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** Today's `decisions/roster.py`, `confirmed`, turns the backup's hosts into named ones.
`rollcall_v04/from_v03/convert.py` carries over `State.roster` without doing that.

**Fix.** The conversion of a confirmed roster calls today's `confirmed`.

**Cost.** None.
