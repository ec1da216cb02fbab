# `plan stop` said that there was nothing to do for a running VM whose host had not reported

**Found by** a developer (a model), from a test that failed now and then: once in `make test` on two cores of a busy machine, and once in 18 runs
that were meant to provoke it.

**How it showed.** Just after a rebuild, the test of forged approvals drafts `plan stop vm-a`. It was refused: "There is nothing to do". A script
would take the VM for stopped. The same held for `plan delete` and `plan detach`, and for a VM that was last seen stopped on a host that is now silent.

**Cause.** A plan has a step for each current report, and a plan with no steps was `nothing-to-do`, whatever the thing read.

Why the host had not reported is inferred. In the first run's logs, each gateway left its store as "much slower than the others" within a second of the failure.
A rebuild is settled once the connected agents have reported, so it does not wait for one that is between two connections. The fixture assumed that it does.

**Fix.** With no step to offer, a thing that reads `unknown` is refused as `state-unknown`, with the reason. The fixture waits for every host's report,
which its tests take for granted. No limit, workload or assertion of theirs has changed.

**Test.** `tests/ledger/test_plan_for_the_unknown.py`. Its cases failed before the fix.

**Cost.** A script that looked for `nothing-to-do` gets another code in that case, with the same exit status. Drafts are not logged, so no stored log is affected.
