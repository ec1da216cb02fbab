# `get`, `list` and the export disagreed on what a request holds

**Found by** independent testers (models): K43, `suspects/export_disagrees_with_get` and `record/list_omits_reserved_parts`. Fixed.

**How it showed.** At one log position, an open provision's address was `absent` to `get`, and `unknown` in the export. `list` lacked it, and all that only a reservation held.

**Cause.** Each of the three had its own rule.

**Fix.** queries/set_apart.py has the one rule, which `search` follows too. What would be `absent` is `reserved` while a request holds it, and its source names that request. Otherwise the verdict stands.

Making `get` say `unknown` was not chosen. No scope with an unknown address is `complete`, so a cloud that provisions all the time would never be.
With `reserved`, the export no longer needs [scopes of its own](export-complete-with-unknown.md) either.

**Cost.** A program that looked for an open provision's rows as `unknown` must look for the source `provision:`.

**Test.** tests/ledger/test_readers_agree.py compares all four readers and the scopes, in generated clouds with conflicts, silent hosts and open requests.
