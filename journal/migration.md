# Migrating a released version's folder

[last-converter](last-converter.md) moved this converter into a package of its own, and has all replicas take one result.

**Problem.** The ledger is a function of the log, and the seven rules of evidence change that function. An old log replayed
under the new rules would refuse a grant that was carried out, and so forget a decision or a running VM's request. 0.3.0
met the same problem with `first_rules`: 18 switches in 13 files, each a second version of a rule inside the live code
([changing-rules.md](changing-rules.md)). A third set of switches would have made the rules unreadable.

## Options

| Option | Why not, or why |
| --- | --- |
| More switches | Every later rule would have to be written once for each release |
| Replay old entries under the new rules | Wrong: the test `test_what_the_release_granted_and_decided_stands…` is a grant of 0.2.0 that 0.3.0 already refuses |
| Each replica converts its folder before it starts | Worked through on paper only. A replica does not know how much of its log is committed, so the three would turn three different tails into snapshots. A snapshot counts as committed, and a replica whose tail lost the election would have to set its disk aside, during the one cold start that needs every disk |
| **Convert where the committed log changes format** | Chosen |

The log does not look inside entries, so its files did not have to change. The store hands old snapshots and entries to a
frozen copy of the 0.3.0 ledger. The first entry of format 2 ends that. It is committed like any other, so all replicas
convert at one index, and the result is the same on each. Nothing on disk changes until the store's next ordinary snapshot,
which it takes at once. There is thus no state in which a crash can leave a folder half converted, and an old disk that
comes back a week later is just a follower that is behind.

The boundary is sound only if no old process can append after it. So the wire version changed too, and an upgrade stops all
replicas together. That costs the rolling upgrade, whose support was most of the code that existed only for old programs.

## The frozen copy

It is 5,400 lines, after a script removed every definition that applying a log never reaches. We looked for something
smaller. Whether a `Reserve` or a `release` took effect depends on cover, troubles, verdicts and proofs, so all the rules are
needed, and only the row storage could have been replaced by dictionaries. That would have saved 900 lines, and cost an
object for each of 5.8 million rows. It keeps its own C kernel, so that the live one is free to change.

Rows cross over through the door that reports use, in runs that share a report and an ending. Everything that today's
ledger derives from rows is therefore derived by today's code, and the converter knows nothing of it.
