# `match --all` gives a newer VM a deleted one's id and owner

**Found by** an independent tester (a model). Open where the backup's id is the only UUID that it has of the VM.

**How it shows.** On plain libvirt, a VM of the backup is deleted, and a newer one gets its address and MAC. The queue advises `match --all`, which joins the two, although their UUIDs differ.

**Cause.** `Lookalikes._pairs_of` leaves a pair to a person only if [a column such as `uuid`](other-uuid-ends-a-likeness.md) names another domain. An id that is itself a UUID does not count.

**What a fix takes.** Such an id must count too, unless the domain's XML names it. A panel whose ids are UUIDs of its own would then need a `match` for each VM. None has been tried.

**Tests.** tests/ledger/test_heir_of_a_mac.py: the case with a `uuid` column passes, and the other is an expected failure.
