# One agent could stop all provisioning by claiming to remember a later history

**Ended by [eras](../eras.md).** Every claim needs its receipt. A restore that no agent can prove is safe now, since the upgrade begins an era.
The tests are in `tests/outsider/test_upgraded_store_asks_for_proof.py`. What follows describes the earlier rules.

**Found by** a model that listed the manual's limits.

**How it showed.** An agent declined its session with `continuity`, or named a later generation. The store took itself for rolled back, and
refused every provision until `rollcall epoch advance`. The agent could then do it again.

**Cause.** A restored store can learn of its restore only from agents, and one honest agent may be the only one that knows. The claim carried no proof.

**Fix.** The agent shows what it remembers, and the gateway checks that before the claim reaches the log. An unproven claim only makes that host `declined`.

| Claim | Proof |
| --- | --- |
| A position that this history lacks | Its receipt: an HMAC of generation, index and nonce, which came with the position. The key is a secret in the ledger, so every copy of the store has it, and only gateways are told it |
| A later generation, of this store or another | The operator's signature on it, which the agent now keeps |

The receipt names the generation, or a position from a really lost history would stop the store again after every `epoch advance`.

The secret begins with a generation. For a generation of 0.3.0, the upgraded store's leader begins one (`BeginReceipts`). But an agent's memory
from 0.3.0 has no receipt, and a restored copy from before the upgrade draws another secret. Doubting either would miss a real restore. So a host is
believed without proof until it has answered a roll call since the secret began, or the epoch advances. Until then its claim is exactly that of an
honest agent beside such a copy, so no rule can do better. This costs one entry and one roll call. The test is
`tests/outsider/test_upgraded_store_asks_for_proof.py`, with a false claim and two real restores (set `ROLLCALL_ALL_ESTATES=1`). Its set-up fails if no receipt comes.

**Still open** (the same file, expected to fail). A false claim that is a host's first word to the upgraded store is believed. One `epoch advance` ends that for all hosts.

No fix is possible. Take any false claim, a position P. Let a store of 0.3.0 be copied, go on to P, and give out an address through that host. Restore the copy and upgrade it.
The honest agent now makes the same claim to the same disks, and 0.3.0 gave it nothing to show but P. A later term's nonce is random, so a made-up one looks as good as a real one.
A store that doubts the liar therefore provisions after this restore. To decline only that host is not enough either: its lost history may have attested, released or refused anything.
Needless doubt that one command ends is the lesser fault.

**Not chosen.**

| Idea | Why not |
| --- | --- |
| Wait for two agents | It misses a restore that only one knows of, and gives addresses twice |
| Believe a claim only after a cold start | A store that is restored with its memory, or replaced while it runs, has none |
| A secret or signature for each term | Whoever was connected in a term could name any later index in it |
| A key in the replicas' credentials | The only one that they share is for enrolment, and is optional |

**Cost.** 18 bytes in each ping, one HMAC for each new position at each gateway process, and about 270 bytes of the agent's page.
`epoch renew` makes agents save their memory once more.

**What stays.** An agent can still name hosts that never answer, invent conflicts and report many rows. Those are reports that may be true, so only
`revoke` and `retire` end them.

**Tests.** tests/sim/test_liars.py, with real agents, gateways and stores. It replaces the ledger's expected-to-fail test, whose claim went to the
ledger directly and so past the check. tests/faults/test_old_disks.py restores real processes.
