# `readiness` passed an agent that would decline the rebuild

**Found by** independent testers (models): K45, and `suspects/ready_though_agents_would_decline`. Fixed.

**How it showed.** An agent had missed a change of the signing key. `readiness` said "Ready", and after the rebuild that host's VMs read `unknown`.

**Cause.** A standby shows agents no signature, and they did not say which key they trust.

**Fix.** An agent's hello has a mark of its key. The rehearsal takes one with another mark than the replica's for silent, and `agents` names it. Drift still counts its reports.

The hello also has the time of day. An agent with no memory whose clock is over a day off would not obey, so in the rehearsal it takes no commands.

Having the standby show a signature was not possible: the nightly job has no signing key.

**Cost.** Two more fields in each hello. An agent of 0.5.0 sends neither, and passes. A clock counts as it was when its agent connected.

**Test.** `test_readiness_names_a_registrar_that_would_bind_nothing` in tests/outsider/test_untrue_commands.py, and for clocks tests/standby/test_readiness.py.
