# `readiness` passed an agent that would decline the rebuild

**Found by** independent testers (models): K45, and `suspects/ready_though_agents_would_decline`. Fixed.

**How it showed.** An agent had missed a change of the signing key. `readiness` said "Ready", and after the rebuild that host's VMs read `unknown`.

**Cause.** A standby shows agents no signature, and they did not say which key they trust.

**Fix.** An agent's hello has a mark of its key. The rehearsal takes one with another mark than the replica's for silent, and `agents` names it. Drift still counts its reports.

Having the standby show a signature was not possible: the nightly job has no signing key.

**Cost.** 16 characters in each hello. An agent of 0.5.0 sends none, and is taken to have the right key.

**Test.** `test_readiness_names_a_registrar_that_would_bind_nothing` in tests/outsider/test_untrue_commands.py.

**Still open.** An agent with no memory whose clock is over a day off would not obey the rebuild, and `readiness` passes it. The hello could carry the time of day. That test has the expected failure.
