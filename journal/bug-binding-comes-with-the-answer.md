# A repeat makes a VM again if the registrar's answer to it brings the binding

**Found by** an independent tester (a model), part: the doubt about a bound port.

**How it shows.** A lost store made a VM, which runs on a host that the new store has never heard. The registrar's service comes up late, so the binding of the VM's port
appears between two scans. The request is repeated in that gap, which is up to `poll_s`. The registrar's answer to this very request reports the binding.
The request still gets `created`, with a second VM on another host and a second address. If a roll call brings the binding first, nothing is made.

**The promise.** 5: no VM id is given out twice. docs/promises.md: a provision does not rely on how soon a change shows, "because it asks the hosts concerned first".

**Cause.** `Placement.choose` looks for a foreign binding before the request is logged. `jobs.try_choices` then reserves with the entry that brings the last answer, and never
passes through `Planner._allowing_for_a_loss`. `choose` allows for that only if `inherited.is_any_unheard`, which is false in a new store.

**Test.** `tests/outsider/test_binding_comes_with_the_answer.py`, a strict expected failure. It sets a long `poll_s`. The fault also showed with the default.
