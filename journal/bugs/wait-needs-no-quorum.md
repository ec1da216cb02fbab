# `replicas wait` can end while a change is under way, since a former leader answers without a quorum

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** Under load, a leader answered `POST change-members` with 200 a second after it was cut off from every other log. That answer
was still true. Then alone, with three real replicas: the leader is paused and cut off, and the others accept `replicas replace 2`. The former
leader wakes, and `replicas wait` asks it first. It exits with 0 and lists the three old voters, although the newcomer has not even started.
The manual says to stop the replaced replica now. It still has its vote, so that takes the quorum away while the former leader is cut off.

**The promise.** 2: "Reads are linearizable at every replica. Without a quorum only `status` answers". And `wait` is to "wait until a
quorum has saved the end of the change". By the code, such a leader can also refuse `remove` with "there is no replica".

**Cause.** `Changes._take_request` answers a request that changes nothing from the leader's memory. `_is_installed` rests on old
`Hello`s, and no round confirms that it still leads, as one does for a read. The window is the 1.5 s in which a leader has yet to
notice, and a pause extends it.

**Fix.** Every request about a change joins the reads, and is looked at only once a quorum has confirmed the leader since it came. That
covers refusals too.

**Cost.** One round trip for each request.

**Test.** tests/outsider/test_wait_ends_without_a_quorum.py.
