# A plan removed what had been a duplicate or a leftover at its draft, and was neither any more

**Found by** independent testers (models), parts: guards and history, in twelve scripts on 0.3.0.

**How it showed.** Two `resolve` plans that kept opposite sides deleted both copies of a VM. `resolve` kept the copy on a dead
host, or a port that was only a binding. `plan leftovers` took the binding and the export of a VM that had started since, or of a
provision that was waiting to try again.

**Cause.** The operator approves "remove this, because that stays" or "because nothing uses it". The agent checks only the rows on
its own machine, and the reason is always on another.

**The first attempt** compared each step with the ledger, and called the roll once, before a plan of leftovers. That passed the
scripts for opposite plans and for new exports. Reading it for the same mistake gave these, each now a test:

- The ledger is as old as the kept host's last scan, and for ever if that host is dead. A conflict's plan called nobody.
- A plan for a class takes minutes, so one call at its start says nothing about its last step.
- Opposite plans that run *at one time* both find their kept side standing. So does one that follows a step whose outcome is uncertain.
- An agent that is paused with a step in hand carries it out whenever it wakes.
- A volume that turned out to be multi-attach was still detached, and a port was kept for a binding that it had since lost.
- A leftover counted as used only if a host had the very address, or the attachment, right now. Its port could be there without the
  address, or its VM could be migrating, between two hosts, undefined by nova for a reboot, or waiting to be provisioned.

**Fix.** One rule, in `ledger/grounds.py`: each such step has *witnesses*, who must answer a call made after its turn has come, and
then the reason is checked again. A step waits while another is under way that would remove its kept side. When an agent goes quiet with
such a step, its session is ended, which drops what it has not begun; the step is then proven and sent again. An approval carries
its plan's log position, so that "left with no cause before the draft", which the operator gave up on, differs from "since".
Drafts and the queue offer only a kept side that a reachable host with one agent really has.

**Tests.** `tests/ledger/test_grounds.py`: 32 of its first 34 cases failed before, and the other two are controls.

**Cost.** One roll call for each step: of the kept host, of an export's client, or of everyone for a binding. Steps that run side
by side share a call for 5 s, so a large `plan leftovers` pays little, but with `--in-order` it calls everyone for each binding.
A conflict cannot be resolved while either side is silent: restore or retire that host first.

**What is left.** Between the witnesses' scan and the action lie a commit and a round trip, and for steps side by side up to 5 s
and the steps ahead of it on its host. Closing that would take a lock on another machine's hypervisor.

**A test that passed by luck.** `test_side_by_side` asserts that two hosts had steps at once under faults. In its second batch one
seed of twelve did that, and the new calls shifted that seed's timing. Leftovers are offered only while every host answers, which
three tries at random seldom met. The operator there now also tries twice a second.
