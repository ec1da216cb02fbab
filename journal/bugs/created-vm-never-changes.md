# A VM that Rollcall built keeps its first address and owner for ever

**Open** for a card with no address filter. The rest is fixed.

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

**Still wrong.** If the database renumbers such a card, its first address goes on reading `live`, and is in the feed and the export beside the new one.
Nothing on the machine has changed. A create is confirmed by that very row, so the agent cannot just leave it out.

**Tests.** `tests/ledger/test_created_vm_after_the_hand_back.py`. Its last test is expected to fail.
