# A VM was made after its registrar had lost the binding

**Found by** an independent tester (a model), once in fourteen recorded loads (seed 12103). Fixed, but for a create that is ordered again.

**How it showed.** The registrar bound a request's address, rebooted without that binding, and said so. The create had been waiting at its hypervisor, and was then let begin.

**Is it a harm?** Nothing is given out twice. The request holds the address, and then its VM does, and [the store remembers a lost binding](../narrow-doubts.md).
The end is the same as if the registrar had rebooted a moment after the create, which nobody can prevent. But the caller hears `created` for a VM to which DHCP gives no address, and here the store knew that beforehand.

**Cause.** Before a create begins, the store checks that nothing else names the address. It did not check that its own binding still stood, though it does check an export.

**Fix.** A create gets no leave, and a reservation is not made, while a binding of this try is known to be lost. The request is tried again from its bind.

**What lost on paper.** To check after each order: a request with two ports would then start again for ever, before it reached its second bind. To check a create that is ordered again, after its agent's death:
that one cannot go back to its bind, so it would stay `uncertain` until `abandon`.

**What is left.** So a create that is ordered again can still be `created` with no binding. A fix must bind again while the job keeps its host and its doubt, and a job has no such step.

**Test.** tests/ledger/test_binding_lost_before_the_create.py. Its two cases with a loss failed before, and what is left is an expected failure.
