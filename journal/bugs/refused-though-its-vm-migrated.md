# A request was refused while its VM ran elsewhere

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script's VM migrated, and the script exited with 1. The request was `refused`, even where the store read that VM `live`.

**Cause.** The agent took no row and no event for proof that nothing was made.

**Fix.** The agent says only that the create left nothing on its host. The store refuses after that host's `gap_s`, and a roll call of every hypervisor that shows no trace. No request that had leave is refused while its port is reported.

**Cost.** Such a refusal comes after `gap_s`, 300 s by default, and waits for silent hypervisors. A script that exits with 3 is refused at once, as before.

**Tests.** tests/ledger/test_unseen_outcomes.py and tests/agent/test_results.py. The tester's `refused_while_its_vm_migrates` and `refused_though_its_vm_has_migrated` ran right afterwards, unadapted, and so did their controls.
