# An unexport that was uncertain twice is forgotten once the first takes effect

**Found by** an independent tester (a model). Fixed.

**How it showed.** A storage node's script queued its orders. `plan leftovers` ended `step-uncertain`, and was run again as the manual says.
The first unexport took effect, and the second stayed queued. The hand-back named nothing, although the second would remove the next such export
that the old control plane makes. While neither has taken effect, the hand-back names the action.

**The promise.** docs/agents.md: "A script's step that was uncertain twice may act twice, and stays pending." The queue and the hand-back name it.

**Cause.** `as_repeat` and `stands` in `model/pending.py` leave out `ON_RECORDS`, so one result ends both notes. By reading, an unbind is the same.

**Fix.** The repeat of every step is marked, by an attribute of its own. A request's repeated `bind` or `export` is not: it can only add again what the first has added.

**Cost.** That volume or address needs `abandon` before it is given there again.

**Test.** tests/outsider/test_second_unexport_is_forgotten.py.
