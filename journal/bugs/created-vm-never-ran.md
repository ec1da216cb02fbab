# A guest that never ran was called created

**Found by** an independent tester (a model). Fixed.

**How it showed.** libvirtd was killed as it launched QEMU. The request was `created`, and the domain stayed `paused (starting up)`.

**Cause.** The store took any power but `stopped` for a run.

**Fix.** `has_run` also leaves out `paused`, and a row that gives no power.

**What lost.** Marking such a domain `unstarted` would have changed its row at every later start, and left scripts out.

**Cost.** A lost request whose VM has been seen only paused is `uncertain` until that runs.

**Tests.** tests/ledger/test_unseen_outcomes.py and tests/agent/test_results.py. The tester's `created_vm_never_ran` ran right afterwards, unadapted, and so did its control.
