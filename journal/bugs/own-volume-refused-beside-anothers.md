# A project's own volume is refused beside another's

**Found by** an independent tester (a model), with the script `ledger/own_volume_refused_beside_anothers`. Fixed.

**How it showed.** `--project acme --volume-project bob`, with one volume of each, was refused.

**Cause.** With `volume_project`, every volume had to be that project's.

**Fix.** If it names the owner of one, the others may be the request's own. A first version took any `volume_project` beside one's own volume, and an older test caught that.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
