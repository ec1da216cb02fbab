# An upgraded agent does not wait for the action that its 0.3.0 predecessor began, so a VM is created twice

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A provision's `act` program was still running when the agent got SIGTERM and everything was upgraded.
The new agent reported a baseline without the VM, the store ordered the create again, and both ran. Restarting 0.4.0
into 0.4.0 waits, and creates once.

The test, with its control, is `tests/outsider/test_upgrade_during_an_action.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `agent/machines/programs.py` finds earlier actions by the path `_KEEPER`, now
`/rollcall/agent/machines/keeper.py`. In 0.3.0 it was `/rollcall/machines/keeper.py`, which no longer matches.

**Fix.** Both paths are recognised.

**Cost.** None.
