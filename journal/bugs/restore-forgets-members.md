# After a restore from before a change of members, the newcomers can neither join nor be removed

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** The store of three real replicas is copied, and then grows to five. All five machines are lost. Each is made again with
`enroll replica`, the three get their copies, and the epoch is advanced, as the manual says. The store runs with three voters.
Replicas 3 and 4 wait "for the other replicas to say" that they are members, and `doctor` fails for both. No command mends it:

| Command | Answer |
| --- | --- |
| `replicas remove 3 4`, `replicas replace 3` | "there is no replica 3" |
| `replicas add` at replica 3's address | "a replica has the address", with the advice to use `enroll replica` |

So the site, clients and agents keep those addresses for good. No answer was wrong.

**The promise.** "Restore the store" in docs/replicas.md. The loss of every `members` file is beyond the promise that nothing is lost, but
a restore has given that up already.

**Cause.** The site and each directory only grow, and a restored store refuses the removal of a number that it never knew.

**Fix.** `remove` and `replace` send the admission along with the removal, for a number that the site knows and the store does not. The
replica never gets a vote, its number is used up, and clients and agents hear of its removal. The log's rules are unchanged.

**Cost.** Such a replica does not join again under its number. It is replaced, and its successor copies the log.

**Test.** tests/outsider/test_restore_from_before_a_change.py.
