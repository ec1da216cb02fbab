# A replica of an earlier build of 0.4.0 is not refused, and what it answers is lost

**Found by** an independent tester (a model), part: loss of data and upgrades.

**How it shows.** A store of commit 031e453 is upgraded one replica at a time, against the instructions. `status` shows three of three working, and `doctor` finds nothing.
A decision goes through an upgraded replica. The old leader then answers `created` for an address that today's rules hold back, and the VM is made.
The upgraded replicas apply the same entries and reserve nothing. Once the last one is upgraded, the request reads `uncertain` (`made-before`).
If every replica is stopped first, as [documented](../../docs/replicas.md#tasks), the answer stands.

**The promise.** The changelog says that old processes are refused. Promise 2 rests on that.

**Cause.** The entries have gained `across` and `Opened.wary`, which change what `apply` does, but the versions of entries and messages were still 2.
The earlier build ignores the fields that it does not know, so replicas reach different states from one log.

**Fix.** Messages between processes are now of version 3, so the two builds refuse each other on every link, as 0.3.0 and 0.4.0 do. Entries keep format 2:
those of the earlier build lack the new fields, and so replay as they did.

**Cost.** Gateways and agents of the earlier build are refused too, until they are upgraded. Refusing it only between replicas was not chosen, since that takes a second
version number, and an earlier gateway does not send `Opened.wary`. Nothing stops the earlier build from opening a folder that this one has written. The changelog says that there is no going back.

**Test.** `tests/outsider/test_mixed_builds_diverge.py`, in which the upgraded replica served before the fix. It needs the repository's history, and `ROLLCALL_ALL_ESTATES=1`.
The finder's form expected a rolling upgrade to keep the answer. It now expects the refusal, and the same answer from every replica after a full upgrade.
