# An override threw away what a spare had

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two voters were lost, and the third was behind. The spare had an acknowledged decision, and set its log aside after the override.

**Cause.** An override weighed only the voters' logs.

**Fix.** It names every replica in touch, and no log wins unless it may replace each of theirs. A spare or learner with the longest log
is elected by the voters, changes no members, and resigns once they can do without it. Its own vote never counts.

**What lost.** A refusal would keep the spare's log, but leave no command that could use it. Copying the log before the election would need a second way to move entries.

**Cost.** A spare that was named and falls silent holds the override up until that is repeated, as a voter does.

**Tests.** tests/log/test_recoveries.py.
The tester's script and its control now pass.
