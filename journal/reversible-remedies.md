# Remedies that can be undone

**Problem.** An independent tester (a model) worked a queue of 245 conflicts as a hosting company would. `resolve` could only delete. `plan stop` stopped both
copies of a duplicate, and nothing could start a VM. libvirt cannot take an address off a port, so for 102 conflicts the only plan was to delete a customer's VM.

**Decision.** Three new signed actions: `start`, `link-down` and `link-up`. `--reversible` turns a `resolve` or a class's plan into stops or links that go down.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does plain `resolve` do? | It removes, and names the reversible plan if there is one. The queue lists that one first | Making it reversible by default: a script of 0.4.0 would report success, and leave its conflict in the queue |
| Does a stopped copy, or a link that is down, end the conflict? | No. The address reads `conflict`, and nobody else gets it | Dropping the claim: the address could be given out, and `link-up` would then be no way back |
| Who may be silent at a start? | Only attested hosts that had no copy and no user of its volumes | Only the copies' hosts answer: a dark rack may run a copy that no record names. Nobody: one dead rack would end all starts |
| Which `exec` scripts get the new actions? | Those that list them in `actions` | All. The manual said that "the others remove the rows", and our own test script does just that: it would have deleted the VM that it was to start |
| Is a detach reversible? | No, so a volume's conflict has no such plan | Stopping the other VM for it. That is a larger outage than the detach, and `plan stop` is there |

**A start's rows** are the VM's with its ports, addresses and attachments, though only its power changes. So the signature lapses if a disk was added, and the
guard of its ruling names every volume. Two starts that share a name never stand in one entry, and one in hand holds up the other. One that ended uncertain holds up
its rivals until its VM has been seen to run, or has gone.

**What we had wrong.**
- An agent whose session ended told the next one only of outcomes that were done. An uncertain start would have been forgotten, and a rival let through. It now tells both.
  If the agent itself restarts with a start in hand, the store takes that for uncertain.
- We first called every failed start uncertain. A copy that cannot boot would then have had to be deleted before the other could run again. The next scan decides, as for a create.
- A port can have many addresses in conflict. A class's plan took its link down once for each, and the second step failed. It could also take down the port that
  another conflict was to keep. A plan now has each step once, and leaves a contrary conflict out.
- A step's grounds compare rows without their attributes, so they did not see that the kept side's link had gone down. Opposite plans would have cut both ports.

**Tests.** `tests/ledger/test_remedies.py` has 15 hazards, each at the draft and at the step's turn. In `tests/sim/test_remedies.py` operators start every copy at once,
under all faults but the forged command, which goes past the store. Without the grounds, its seeds find a second running copy or writer.
With them, 103 further seeds made 158 starts, and none was wrong.
On real libvirt, a definition is the same byte for byte after its link has gone down and up.

**What stays open.** A copy that somebody starts by hand between the roll call and the action. No agent can see that.
A restore [used to lose the record of an uncertain start](bugs/restore-forgets-a-start.md). Its agent now keeps that too.
