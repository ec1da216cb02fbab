# A step removes the last copy

**Found by** an independent tester (a model), with the script `suspects/step_removes_the_last_copy`. Fixed for a copy that runs, and open for one that is stopped.

**How it showed.** The copy that was to stay was deleted by hand after its host's answer, while the other host was still scanning. The delete then began.

**Cause.** The kept side was asked once, however long the step then waited at a slow or busy agent. After that only its next poll could take the step back.

**What was done.** The step's own host is called too. If it answers last, the kept side is called again. While the step is at its agent, the kept side is called about once a second.

**A copy that runs is stopped first.** That is a step of its own, so the delete has a roll call that begins after the stop. Whoever deletes one copy by hand while the other still runs
is now left with that other, at worst stopped, however late any message is.

The delete is signed for the copy's rows with the power `stopped`, so it never fits a copy that runs. A real machine's rows change in other ways at a stop.
So the agent also takes it if the rows were as signed when this plan's stop began, and the VM has gained no port, address or volume since.

| Option not taken | Why |
| --- | --- |
| Refuse to draft the delete of a running copy | Programs that resolve in one plan would break |
| Ask leave after the agent's scan | It only moves the window to the agent's own machine |
| One step that stops, waits and deletes | Outcomes, pending steps and the audit log would each need a half-done state |

**What is left.** The kept side is removed by hand within about a second and a round trip before the delete of a *stopped* copy begins, or a detach, unplug or unassign.
No fix is possible. The kept host's last answer is the same whether or not somebody removes the side just after it, so a step that waits for more proof never runs.
The same removal just after the step leaves nothing either. Under libvirt the disks stay, and the agent keeps the definition.

**Cost.** Up to one more roll call for each step of a conflict's plan, and a scan of the kept host each second while it runs. Not measured.
A running duplicate takes two steps, and a host that cannot `stop` it is refused. Its guest gets `shutdown_s` to shut down, where it was powered off at once. It may write to a shared disk until then.

**Tests.** tests/ledger/test_late_grounds.py, with an expected failure for what is left. tests/agent/test_delete_after_stop.py, and tests/real/machines/test_remedies.py on libvirt.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
