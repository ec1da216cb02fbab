# After a restore from a copy made while observing, a request is refused that has made its VM

**Fixed.** Agents now [say which store they have obeyed](../eras.md#what-agents-remember). Found by reading the fix of [the same fault in standby](restored-from-standby.md).

**How it shows.** A copy is made under `rebuild --observe`. The rebuild follows, and a request with a chosen id is `created`. The store is restored from the copy,
and rebuilt, while that VM's host is silent. A repeat is `refused`. Beside a registrar it is granted again, and so is its random UUID under a new id.
The copy's attestations went on counting too.

**Cause.** The store judged by its own state alone whether a lost history could have had a generation. No agent objected: each lets any store observe, and then obeys its higher generation.

| Option | Why, or why not |
| --- | --- |
| Count every cold start while observing | After a mere power cut, a first rebuild would hold up every chosen id while a rack is dark |
| Count it if an agent remembers a generation | In a first rebuild they remember the old controller's |
| Count it if that generation is above all that the copy had heard of | So may the old controller's be. And `snapshot restore` carries the lost history's highest over |
| Let such an agent object, as after other restores | That stops all provisioning, so it needs a receipt. A copy with no generation has no secret to check one with |
| **Have `Hello` name the store that it remembers** | Chosen. A liar gains only what a silent host costs |

**Wrong guess.** The first build suspended all of the operator's words when the witness came. One that came late then undid the roster of the rebuild under way.
Now that happens only if the copy itself had such words.

**Tests.** `tests/ledger/test_restored_from_observing.py`, and on real processes `tests/outsider/test_copy_made_while_observing.py`.
