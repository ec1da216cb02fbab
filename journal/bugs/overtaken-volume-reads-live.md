# A volume reads `live` on a storage node that has reported it gone

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** The old node is slow to scan. The volume appears on a new node, and ends there. Rule 6 of
docs/evidence.md says that it reads `unknown` (`moving`) until the old node answers, and a VM does. The volume reads
`live`, with the new node as its host. That lasts as long as the scan, which for `rbd` may be 30 s.

**Cause.** `Troubles._judge_volume` never asks `_is_overtaken`, so the claim of the old node makes it `live`, while
`latest.latest` picks the ended row to show. `proofs.storage_node` takes the node for a provision from that same row.

Shown by `tests/outsider/test_overtaken_volume_reads_live.py`.

**Fix.** `_judge_volume` asks `_is_overtaken`, as for the other tables.

**Cost.** One more lookup for each volume that is judged.
