# A foreign backup still replaces the last export while the hypervisors are silent

**Found by** an independent tester (a model), part: backups, exports and the fixes to them.

**How it shows.** A new store is rebuilt from another cloud's backup. A storage node has connected, but no hypervisor yet. `rebuild` settles, and
`export` into the folder of this cloud's last export succeeds. That folder then has the other cloud's VMs and none of ours, and its manifest says
`backup_unchecked: false`.

**The promise.** docs/export.md: a folder is not replaced "from another backup that the reports have yet to bear out".

**Cause.** `foreign.is_unchecked` is true only while no agent has connected, or a connected one owes its report. Silent hosts owe none.
`once_reported` needs 20 reported VMs or 3 agents. Between the two, a backup that nothing has borne out passes for checked.

**Fix.** A backup that shares no subnet and no VM with the reports also counts as unchecked while an expected host is unheard. A first
version counted any cloud with no reported VM too, which an existing test rightly refused.

**Test.** `tests/outsider/test_foreign_backup_and_silent_hosts.py`, which failed before. No new tester has attacked the fix.

**Cost.** In that state, an export from another backup needs a new folder. A foreign backup still passes if every host that it names has answered,
and under 20 VMs are reported.
