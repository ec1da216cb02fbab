# What the guards cost at Larkspur's size

**Question.** 0.4.0 calls the roll and syncs in places where 0.3.0 did not. What does that cost?

**Answer.** The figures are in [those of earlier builds](figures-of-earlier-builds.md#provisions-and-conflicts). Against commit 7c7dd7a, which lacks those guards and ran on
other machines of the same kind, settling went from 1.89-1.97 s to 2.25-2.50 s, a settled provision's p99 from 45-55 ms to 91-97 ms, and that of
reads beside it from 14-15 ms to 19-28 ms. No guard was measured by itself. The likeliest cause of the slower provision is the commit that
[gives a create leave](bugs/queued-create-outlives-its-grant.md). Commit b5546ad, before that one, settled in 2.20, 2.20 and 2.23 s, against 0.3.0's
4.03, 5.14 and 4.49 s on the same machine.

In the fresh machine's first `load` run of this version, reads backed up to 12 s. 0.3.0's first run did not. No answer was wrong, and the cause is not known.
