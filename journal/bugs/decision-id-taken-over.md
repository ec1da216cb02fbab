# A decision is answered 200 and never carried out, if its id is that of one still being applied in slices

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** While a long `retire` ran, its id was sent with other terms (`subnet add`) to another replica. That
got 200 with the summary of the retirement, and no subnet was added. The first terms, which were carried out, then got
400 `request-reused`, "Nothing was changed", for good. Any decision in slices will do: `retire` of over 8 hosts, a
roster of over 1,000, `seal` or `release` of over 500 subnets.

**Cause.** `apply._apply` calls `terms.keep` whenever the id is not in `state.decided`. A chore gets there only when it
ends, so the later terms overwrite the first. `StoreService.decide` does not check the terms before it writes.

Shown by `tests/outsider/test_decision_id_taken_over.py`.

**Fix.** The first terms are never overwritten.

**Cost.** The second caller gets its 400 only when the first decision has ended.
