# Applying the log called the rules

The log held questions, such as a request or a choice of address, and each replica answered them again as it applied them. So a change to a rule changed what a stored log meant,
and each release needed a frozen copy of the last one's rules to read it. No answer was wrong for this.

**What ended it.** The leader judges, and logs [the effect](../effects.md). `apply` only records it.

**Test.** `tests/sim/test_known.py` applies one seed's log to bare facts. No function of `replica/rules` or `replica/decide` may run, and the state must be a whole replica's.
