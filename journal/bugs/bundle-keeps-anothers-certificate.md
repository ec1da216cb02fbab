# A bundle started an agent with another host's certificate

**Found by** an independent tester (a model). Fixed.

**How it showed.** On a host made from another's image it said "Started", and the agent was turned away.

**Cause.** It never looked at whom the certificate names.

**Fix.** It enrols again unless the certificate names this host.

**Cost.** None known.

**Tests.** tests/agent/test_failed_saves.py.
The tester's script and its control now pass.
