# `cancel` told a refusal that a restore could lose

**Found by** a developer (a model), by reading. Reproduced in the ledger's tests, and not on processes. Fixed.

**How it showed.** A request with a chosen id was refused. A repeat still said `uncertain`, since no [witness](../witnesses.md) had synced that, but a cancel said `cancelled`.
After a restore in that moment the id would have passed for new.

**Cause.** `cancellation` read the saved refusals without asking `novelty.is_untold`.

**Fix.** It asks, and answers `pending` meanwhile.

**Cost.** The cancel of a chosen id waits for one more call of three hosts.

**Test.** None is left, since [such ids are no longer served](../ids-need-an-era.md).
