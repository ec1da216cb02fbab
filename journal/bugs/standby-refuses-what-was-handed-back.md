# A standby refuses the database that was just handed back

**Found by** an independent tester (a model).

**How it showed.** A backup lists 12 VMs, of which 5 run. The rebuild proves the others absent, and `release --all` frees their
addresses. `compare` and `handback --backup` accept the reloaded database, and say to give each backup to `rollcall standby`.
That refuses the same files as `shrunken-backup`, and keeps the backup from before the loss until somebody adds `--trust-backup`.
It is a regression: 10e35fd7 takes them.

**The promise.** docs/standby.md: a backup is refused if it "lacks half of a table that no agent saw shrink". Here the agents proved the rows gone.

**Cause.** `_shrinkage` counts every row of the backup that no agent has reported as standing, even if the incident proved it absent or released it.

**Fix.** While the store still has the backup of the rebuild that it handed back, rows that no agent reported do not count as standing,
if the hand-back left no host out. That first backup is then measured against what agents report. Hosts and subnets are guarded as before.

**A failed attempt** asked for the last proof of absence. A hand-back drops every proof.

**An emptied table** is taken too, if agents can see such rows. A host that the hand-back left counts only for the tables that its kind can hold.

**No bug.** Beside a hypervisor that the hand-back left, the backup is still refused. The missing VMs may run there, and the old backup is their only record.

**Test.** `tests/outsider/test_standby_refuses_what_was_handed_back.py`
