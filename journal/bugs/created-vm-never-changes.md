# A VM that Rollcall built keeps its first address and owner for ever

**Fixed** before any release.

**Found by** an independent tester (a model), with the runbook on real libvirt.

**How it shows.** After the hand-back, the cloud's own control plane changes such a VM.

| Change | In standby, and in the next incident |
| --- | --- |
| It is restarted with another `IP` in its filter | The old address reads `live` and is in the feed. The real one is only `reserved`, and the feed lacks it |
| The database gives it to another customer | The first owner and name outrank every later backup. The feed bills the first owner, whose report tells what was done to the new owner's VM |

`drift list` shows both as lasting, although the database is right. A VM that Rollcall did not build takes its new owner from the backup.

**Cause.** `Describer` reports the order in the domain's `rollcall:rows` metadata as if the machine showed it now.

**Fix.** A card whose definition names other addresses is described like any other guest's. The name and project are marked `unseen`, so a backup's outrank them.
A card that names no address is marked likewise, so one that a backup gives it is never released.

**What that left.** If the database renumbered such a card, its first address went on reading `live`, and was in the feed and the export beside the new one.
Nothing on the machine has changed. A create is confirmed by that very row, so the agent cannot just leave it out.

**What ended it.** The agent marks an ordered address that no filter, flow or OVN binding shows, with `unseen=port`. The store takes that for a claim only until a backup has the VM or the port
(`facts/rows/ordered.py`). From then on it is a hold: it reads `reserved`, the feed gives the backup's address, and no `release` frees it, since the guest may still use it.
A card that OVN has renumbered had the same fault, and is now described like any other guest's.

**Rejected.** Keeping the claim while the latest backup agrees would leave more addresses `live`. But it is wrong about every renumbering since that backup.

**Cost.** The first address stays `reserved` for as long as the card has no filter, even if the guest has given it up.

**Tests.** `tests/ledger/test_created_vm_after_the_hand_back.py`.
