# A second incident made the first repair's locks permanent

**Found by** an independent tester (a model), on a schema of its own. Fixed.

**How it showed.** A host was dark during two recoveries in a row. When it returned, the second repair was empty: three healthy VMs stayed locked and a whole subnet withheld, so no VM could be made.

**Cause.** Only the repair's folder said which locks were Rollcall's. The second recovery found them in its dump, took them for the application's own, and wrote its empty list over the first.

**Fix.** The script records its holds in the database, beside its stamp, so every later dump has them. A repair carries on those that still stand. `recover` also moves another generation's folder aside.

**Why not lift them unasked.** An operator may have lifted a lock by hand, and set it again months later for a reason of their own. So only `--after` lifts any, as before.
The store would have been the easier place, but it may be new, and it cannot know which repair was applied.

**Also.** After a hand-back `recover` does nothing until the next backup. It went by the backup's content, so one that read like the last did not count, and a second loss got "The recovery has ended". Any backup counts now.

**Test.** tests/maps/test_recover.py.
Writing it showed one more: `recover` gave a standby a newer dump through `rebuild`, which refuses that. It now runs `standby` first.
