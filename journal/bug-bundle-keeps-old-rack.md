# A host that has changed racks stays in its old one, whatever the roster says

**Found by** an independent tester (a model), part: the operator's tools.

**How it shows.** Follow the runbook: `enroll bundle --roster backup/hosts.csv`, `rebuild`, and `roster confirm hosts.csv` with every
host's present rack. A host that was moved from r1 to r2 since the backup still reads r1. The queue is empty and the cloud `complete`.

- A provision in a subnet of r2 does not call that host. If it has taken the address since its last scan, the address is given out
  twice, with the proof `roll-call`.
- If the host is `unsure` of its addresses, the subnets of r2 stay open.
- A VM of a subnet that reaches only r1 is created on it.

**The promise.** 4 and 5; "FILE also settles their racks" in docs/cli.md; and the proof `roll-call` in docs/architecture.md.

**Cause.** The bundle writes the backup's rack into `agent.toml` (`agent/bundle/manifest.py`, `machine`), so five-day-old data comes
back as the agent's own word. `Topology._describe` puts that above the roster. `Cables.strangers` counts a host in the roster's rack,
or in its cable's, only while it is silent. Nothing tells the operator that the two disagree.

**Test.** `tests/outsider/test_bundle_keeps_old_rack.py`, expected to fail. With `ROLLCALL_CONTROL=1` the backup has the present
rack, and it passes.

**It needs no bundle and no roster.** An agent that names no rack is in the backup's. While it answers, a provision in r2 does not
call it, even if whole cables show it at the switch of r2. `tests/outsider/test_cabled_host_not_called.py` shows that, likewise.
