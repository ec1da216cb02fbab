# A power cut undid an override among replicas that had missed a change of members

**Found by** reading, when [changes of members](../members.md) were built. Fixed.

**How it showed.** In the log's simulator, two of three replicas got their whole folders back from before they were replaced. They were
overridden, and saved an entry. After a power cut they learned of their removal and stopped, and only the history that was given up served.

**Cause.** Only a running quorum refused a configuration from a history that knew nothing of its override.

**Fix.** A replica refuses it whether or not it has rejoined, and follows no leader that has it. It gives way only once it hears so many
voters of another history that its own cannot have a majority. So the loser of two overrides still rejoins by itself.

The first version also refused members that only an emptied replica had saved, which held up an ordinary cold start. Those now count if they are from after the override.

**Cost.** That cold start needs another override, and `status` says so. A disk of a given-up override that returns after most of its
voters were replaced waits until it is emptied.

**What no fix can end.** Voters that share no majority with the overridden ones start by themselves, since they need not hear them. Two
stores then run. An override is for replicas that will not return, so keep those off. This has an expected failure.

**What bounds it.** Both stores had one generation, so each host obeyed whichever it had met first. An override's first entry now has a mark before its nonce, and the ledger reads
`rolled-back` until `rollcall epoch advance`. A host that hears the new generation then refuses the other store, and stops it. The mark is in that entry itself, since a second entry could be lost alone.
An override with every known voter present is not spared, because those are the voters that may have missed a change of members. So an override that lost nothing costs one more command, and readers of the feed begin again.
tests/ledger/test_eras.py has that.

**Test.** tests/log/test_override_among_former_members.py. Twelve of its 24 power cuts failed before. It was not run on real processes.
