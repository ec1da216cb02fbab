# After an upgrade, a hypervisor with no cable that 0.3.0 retired makes its rack's list pass for whole

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A switch lists hypervisor a but not b, so its list is partial. b is retired under 0.3.0. After the
upgrade `hosts_whole` is true, and a roll call proves addresses free that an unlisted dark host may have. If 0.4.0 does
the retiring, the provision is refused.

The test, with its control, is `tests/outsider/test_upgrade_forgets_retired_uncabled.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `rollcall_v04/from_v03/convert.py` leaves `Map.retired_uncabled` empty. Only today's `retire` fills it
(`decisions/hosts.py`, `_note_uncabled`).

**Fix.** `rollcall_v04/from_v03/words.py` notes the rack of each retired hypervisor that no cable ever named. If history has dropped its row, every rack
counts.

**Cost.** In that last case an upgraded store needs `roster confirm` once.
