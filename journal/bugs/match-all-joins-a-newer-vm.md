# `match --all` gave a newer VM a deleted one's id and owner

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, a VM of the backup was deleted, and a newer one got its address and MAC. The queue advised `match --all`, which joined the two, although their UUIDs differed.

**Cause.** A pair was judged by what its sides share. The one difference that counted was [a column such as `uuid`](other-uuid-ends-a-likeness.md).

**Fix.** rules/verdicts/heirs.py lists the differences. A pair with any is left to a person, and the queue shows both values.

| Difference | Counts |
| --- | --- |
| A `uuid` column | Always |
| An id that is a UUID, the domain's name, the project | Unless the domain's XML names the backup's id |
| Host, CPUs, memory | If only a MAC or only a name is shared |
| A port's VM | Always. Before, `match ID --new` and then `match --all` gave the new card the deleted port's id |

That first fix still joined the tester's own case if the backup had no UUID: a MAC made from the address, on the same host, at the same size. We had called that undecidable.
But the backup shows whether a MAC ends with its port's address. Such a MAC now counts as no trait. A random one is mistaken for that once in 17 million.

**Cost.** Each such pair needs a `match` of its own. With no UUIDs or domains' names in the backup, that is every VM that has moved or grown. With a panel's own UUIDs that no XML names, it is every VM. A `uuid` column avoids both.

**What is left.** With no UUID and no domain's name on record, a newer VM with the same MAC, host and size looks just like the old one. That takes a cloud which reuses MACs by a table or a hash,
and nothing in the store tells it from one with random MACs. Doubting every MAC would leave `match --all` nothing to join in just the clouds that need it.

**Test.** tests/ledger/test_heir_of_a_mac.py. 15 of its first 18 cases failed before the first fix, and the six with a derived MAC before the second.
