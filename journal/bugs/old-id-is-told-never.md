# After a restore of 0.6.0's data, an id with no era was told that it would never run

**Found by** an independent tester (a model). Fixed.

**Trigger.** Under 0.6.0 a caller sends its own id, and the create waits in a script's queue. The store is upgraded, and restored from a copy that lacks the request.

**Got.** The repeat was turned down with `request-id-has-no-era`, while the queue listed the VM as possible. It later read `created`. A caller that followed the advice had two VMs.

**Cause.** An id with no era was turned down unless the store had it on record. A copy's record proves nothing of the history that it lost.

**Fix.** The conversion of an earlier release's data marks the store as upgraded. Such a store treats the id as one of an ended era: it is `uncertain` until the reports prove that it has no VM and will get none, and only then gets the error.
Any store says `uncertain` while a host tells of a create of that VM.

| Option | Why not |
| --- | --- |
| Look only at the creates that hosts tell of | The host may be silent, or its agent may have forgotten |
| Wait for every hypervisor in every store | A site that never ran 0.6.0 would hear `uncertain` beside each dark rack, for a plain mistake |

**Cost.** In an upgraded store, a caller that still sends such ids hears `uncertain`, with the reason, while a hypervisor is silent.
A new store cannot know that its silent hosts ever obeyed 0.6.0. So its error promises only that this store will not act, and says when to ask again.

**Test.** tests/ledger/test_reused_is_final.py.
