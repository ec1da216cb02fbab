# An old controller's visit made a sound host unreachable

**Found by** the drill's checker, in one of eight Larkspur runs (seed 540532) on a machine that was short of processors. One address read `unknown` just after the visit.

**Cause, as far as it is known.** That run's logs are lost. A refused command touches no lease or session. But the visit costs each of 4,200 agents a handshake,
and [agents that share processors then answer late](../crowds.md#the-zombie). A crowded gateway pings every 2 s, so an answer that was 2 to 3 s late made 4 s of silence.

**Fix.** [Dates](../dated-signs-of-life.md) now keep the promise of 10 s, so the 4 s are only early notice. A gateway gives none while 5% of its agents, and at least four,
have lately answered over a second late. A dark rack gives no answers at all, and is reported as soon as before.

A `hiccups` seed (226535044603) then showed why 2 s could be enough. The gateway looks at each agent once a second, in step with its pings, so one look came
almost exactly 4 s after the last answer. A late tick tipped it over. Now a ping must also have gone unanswered for 2.7 s.

**Cost.** Under such load, a host that dies reads unreachable after up to 9.7 s.

**Test.** `tests/agent/test_stragglers.py`, on a simulated clock. The Larkspur run was not repeated.
