# A repeat makes a VM again if the registrar's answer to it brings the binding

**Found by** an independent tester (a model), part: the doubt about a bound port.

**How it shows.** A lost store made a VM, which runs on a host that the new store has never heard. The registrar's service comes up late, so the binding of the VM's port
appears between two scans. The request is repeated in that gap, which is up to `poll_s`. The registrar's answer to this very request reports the binding.
The request still gets `created`, with a second VM on another host and a second address. If a roll call brings the binding first, nothing is made.

**The promise.** 5: no VM id is given out twice. docs/promises.md: a provision does not rely on how soon a change shows, "because it asks the hosts concerned first".

**Cause.** `Placement.choose` looks for a foreign binding before the request is logged. `jobs.try_choices` then reserved with the entry that brings the last answer, and never
passed through `Planner._allowing_for_a_loss`. `choose` allows for that only if `inherited.is_any_unheard`, which is false in a new store.

**Fix.** `try_choices` drops the choice if the VM's port has or has had a binding. The planner then weighs that binding, as for a request that came with no choice.
The rule hangs on `Ask.heedful`, so a stored log keeps its answers. [Other checks were skipped in the same way](early-choice-skips-the-planner.md).

**Cost.** One index look-up for each choice. A request whose port was bound before, such as a retry, takes one more commit, and waits for the planner's next look (`LOOK_AGAIN_S`, 0.1 s). Not measured.

**Tests.** `tests/outsider/test_binding_comes_with_the_answer.py`. It sets a long `poll_s`, though the fault also showed with the default.
`test_a_choice_is_dropped_if_the_answer_brings_a_binding` in `tests/ledger/test_lost_request.py`, which also covers an older log.
