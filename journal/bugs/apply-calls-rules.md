# Applying the log calls the rules

The log holds questions, such as a request or a choice of address, and each replica answers them again as it applies them. So a change to a rule changes what a stored log means,
and each release needs a frozen copy of the last one's rules to read it. No answer is wrong for this.

**What would end it.** The leader judges, and logs the effect. `apply` only records it.

**Test.** `tests/sim/test_known.py`, expected to fail. It applies one seed's log, and lists the functions of `replica/rules` that ran.
