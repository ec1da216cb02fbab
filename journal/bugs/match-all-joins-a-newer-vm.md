# `match --all` gave a newer VM a deleted one's id and owner

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, a VM of the backup was deleted, and a newer one got its address and MAC. The queue advised `match --all`, which joined the two, although their UUIDs differed.

**Cause.** A pair was judged by what its sides share. The one difference that counted was [a column such as `uuid`](other-uuid-ends-a-likeness.md).

**Fix.** facts/backup/heirs.py lists the differences. A pair with any is left to a person, and the queue shows both values.

| Difference | Counts |
| --- | --- |
| A `uuid` column | Always |
| An id that is a UUID, the domain's name, the project | Unless the domain's XML names the backup's id |
| Host, CPUs, memory | If only a MAC or only a name is shared |
| A port's VM | Always. Before, `match ID --new` and then `match --all` gave the new card the deleted port's id |

That first fix still joined the tester's own case if the backup had no UUID: a MAC made from the address, on the same host, at the same size. We had called that undecidable.
But the backup shows whether a MAC ends with its port's address. Such a MAC now counts as no trait. A random one is mistaken for that once in 17 million.

**Cost.** Each such pair needs a `match` of its own. With no UUIDs or domains' names in the backup, that is every VM that has moved or grown. With a panel's own UUIDs that no XML names, it is every VM. A `uuid` column avoids both.

**Test.** tests/ledger/test_heir_of_a_mac.py. 15 of its first 18 cases failed before the first fix, and the six with a derived MAC before the second.

## No difference is not proof

A second reader (a model) found that the default still guessed. With no UUID on record, a newer VM with the same MAC, host and size looks just like the old one.
Nothing in the store tells a cloud that reuses MACs, by a table or a hash, from one with random MACs. The same goes for a name, and for a port that had no VM.

**Fix.** `match --all` never joins on one such trait (`Pair.may_be_inherited`). The queue offers both answers for the pair. It also offered `match --all --new`
beside every pair, which is the opposite guess and lets a living VM's address be released. It now does so only when every pair has a difference.

| Option | Why, or why not |
| --- | --- |
| One `match` for each pair | Right, but 120,000 commands where a backup has no UUIDs |
| Infer from how sparse the backup's MACs are | A hash of the address is as sparse as chance |
| Join only by UUID | A cloud that reuses a domain's name and its MAC together reuses ids, which every other source is trusted not to do |
| **The operator says `--never-reused`** | Chosen. Only the operator knows how the cloud makes MACs. The queue states the condition, and does not list it as a command |

**Cost.** A script that ran `match --all` on a backup with only MACs now needs that word. The 17 new cases, and the old expected failure, failed before.
