# A step removes the last copy

**Found by** an independent tester (a model), with the script `suspects/step_removes_the_last_copy`. Narrowed, and still open.

**How it showed.** The copy that was to stay was deleted by hand after its host's answer, while the other host was still scanning. The delete then began.

**Cause.** The kept side was asked once, however long the step then waited at a slow or busy agent. After that only its next poll could take the step back.

**What was done.** The step's own host is called too. If it answers last, the kept side is called again. While the step is at its agent, the kept side is called about once a second.

**What is left.** A deletion by hand within about a second and a round trip before the action begins. No order of questions closes that, since whoever deletes asks no agent.
The same deletion just after the step leaves no copy either. Asking leave after the agent's scan would only move the window to the agent's own machine, and was not built.
A second reader (a model) found that sound for one immediate delete. Untried: a reversible stop, a new roll call, and only then the delete.

**Cost.** Up to one more roll call for each step of a conflict's plan, and a scan of the kept host each second while it runs. Not measured.

**Tests.** tests/ledger/test_late_grounds.py, with an expected failure for what is left.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
