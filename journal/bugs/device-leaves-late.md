# A device may leave after its plan has ended

**Found by** reading the manual's limits. Fixed.

**How it showed.** A guest that does not consent within 10 s may release its disk or card at any later time.

**Cause.** libvirt has no call that withdraws the request. So `step-uncertain` is the true answer, and the harm lies only in counting on that device.

**Fix.** No plan keeps that side: see [pending actions](restore-forgets-a-start.md). That doubt ended when the VM migrated, although the guest may still consent there. The store now follows it to the new host.

**Not shown.** We did not make a real guest consent after a migration. Only the store follows the move, so an agent does not tell of it after a restore.

**Cost.** None.

**Tests.** tests/ledger/test_steps_in_doubt.py.
