# Applying the log calls the rules

The log holds questions, such as a request or a choice of address, and each replica answers them again as it applies them. So a change to a rule changes what a stored log means,
and each release needs a frozen copy of the last one's rules to read it. No answer is wrong for this.

**Ended.** The leader judges, and logs the effect. `apply` only records it. The last call went with the count of flights, which [holds](../holds.md) replaced.

**Test.** `tests/sim/test_known.py`. It applies one seed's log, and lists the functions of `replica/rules` that ran.
