# A word from before the rebuild outlasts a restore that nobody notices

**Found by** a model, by reading, and then shown in one process and on real processes. Fixed.

**How it showed.** Host a is retired while the store only observes or stands by, and `data` is copied. Then every other host goes off, and a comes back. The rebuild reaches only a, and gives it an address.
The copies are restored with a off and the others back. No agent remembers that rebuild, so the next one gives the address again.

**Promise.** No address is given twice, also after a restore.

**Cause.** Before the rebuild no agent has a position, so a cold start suspended nothing. The words ended only if an agent remembered a generation that the store lacked.

**Fix.** It is for words from before the last cold start, in `facts/suspension.py`.

| Word | At the order to rebuild |
| --- | --- |
| An attestation or a roster | It ends. A standby has neither |
| A retirement | It is suspended until [more than half of the listed hypervisors have obeyed](silent-hosts-answer-an-inquiry.md), or `roster confirm` |

In turn, a host that was once retired, or stands in a retired rack, gets no VM until half have obeyed (`rules/grants/taken_back.py`). So one agent is in both sets, and tells of the lost rebuild.

**Options that lost on paper.**

| Option | Why |
| --- | --- |
| End retirements as attestations end | An upgrade is a cold start, and a standby's rebuild must need no human |
| Only have the host that is taken back wait for another | That other may be dark in the next rebuild, and outside the subnet's reach |
| Have every new host wait for half, so that a roster could count again too | A cloud that has lost most of its hosts could not use new ones |

**Cost.** The operator repeats an attestation or a roster. A standby with a retirement and a later cold start needs `roster confirm` if half of its hypervisors stay dark, or if another cold start or an advance comes before enough have obeyed.
While under half have obeyed, a host that was only attested waits too: the state keeps no more than the last word on each host. If half never obey, a backup without the lost hosts ends that wait.
A second tester (a model) met this with one of two equal racks dark: the other's subnet was blocked until `roster confirm`, and each refusal took 10 s.

**Bound.** Two rebuilds with different lists of hosts may still miss each other, as may two whose common agents have all lost their memory. A new `roster confirm` is believed.

**Tests.** tests/ledger/test_retired_before_the_rebuild.py crosses the hosts that each history reaches, and tests/outsider has a test of that name on real processes.
The case in tests/ledger/test_majority.py required the first grant in its set-up, and now requires its refusal.
