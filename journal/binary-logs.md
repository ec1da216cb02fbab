# Binary logs can wait

The checklist began with replaying the binary logs. An independent tester (a model) measured 4,200 heartbeats a second in a replay. Larkspur makes 400, so five days are 91 GB and 5 to 11 hours, before anything else could begin.

| Way | On the first VM's path | Brings back |
| --- | --- | --- |
| Replay first | 5 to 11 hours, estimated | Everything |
| Filter the heartbeats out, then replay | Reading 91 GB, the rest of the replay, and a new dump: many minutes at best. It needs a parser in C for two servers' formats | Everything |
| **Replay later, and merge** | Nothing | What the repair's policy calls missed, but for four kinds |

Only the last was built, since no filter fits in ten minutes. It is safe because the repair never depended on the logs: whatever it keeps from the dump is listed as harmless when old, and all else comes from the machines.

## The merge

By then customers have used the cloud, so the replayed dump cannot simply be copied over it. There are three versions: the dump, the replayed dump and the live database.
`backup merge` compares the first two, and writes statements that act only where the third still has the dump's value, or the stand-in that the repair gives a newer row. So it needs no connection and no stop.

- The comparison is by bytes. The tables' collation would take a customer's change of `mover` to `Mover` for none.
- A volume's owner is only filled in. The first version left it out, so a newer detached volume got its name and stayed invisible to its owner.
- Each change is tried once, by a digest in a table of ours. The first version could simply be applied again, and then brought back a key pair that its owner had deleted in between.
- Locks are only added. An unlock in the logs cannot be told from the repair's own lock by its value.
- A newer server keeps the name in its domain, since the merge does not know what the repair wrote.
- Flavors, volume types, server groups and idle floating IPs are left out. Rows refer to the first three by numbers that the live database has given out again, and the last may have been given to someone else.
- A value that a customer changed and then changed back looks untouched, and is overwritten.

An independent tester (a model) found both faults of the first version, on real 2026.2. Our own test has a real server, and a replayed dump that it makes by SQL.
