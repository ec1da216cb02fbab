# One agent that was connected but never finished a roll call kept every subnet closed, and the queue was empty

**Found by** an independent tester (a model), part: guards, in three scripts.

**How it showed.** A storage node's scan hung, or its save of the new generation did, or it lost events in every scan. No subnet
opened in any rack, `rebuild` never returned, and `attest` was refused because the host was not silent.

**Cause.** A silent host has a deadline, and a connected one had none. The first roll call waits for every connected witness, and
each later one for every reachable host.

**A wrong turn.** Deadlines in the agent would mend the first two, but not the third: that agent reports promptly, and each new
baseline spoils everyone's cover. They would also make thousands blind when one busy disk slows all their saves.

**Fix.** The leader watches who owes a baseline or an answer (`control/laggards.py`). After 15 s it logs that the agent is *overdue*.
The host then reads `blind`, counts as silent, and is in the queue, until it answers a call that came after its baseline. This
can only make answers `unknown`. The first version also called a lone late host overdue, and hosts that waited their turn in a slow
storm: two tests of requests that outwait a busy store caught that. So while most hosts lag, or some keep catching up, the limit is
two minutes. A host that turns out to be only slow is given twice what it took.

The limit was first 15 s for the baseline and the answer together, which a host whose scans take 8 s would miss. The time now starts again at
the baseline.

**Tests.** `tests/ledger/test_sick_agents.py`.

**A false pass.** The script for the hung disk passed unfixed, because the first save no longer opens the file that it blocked.
Blocking the new file showed the bug again.

**Cost.** A host whose scans take over 15 s reads blind once in each term of leadership, and one whose scans take over two minutes
does so at each roll call. `rebuild` may return before such a host is covered. The leader looks at the roll once a second.
