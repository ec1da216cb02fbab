# A `held_for` that a corrected backup adds does not hold an address after an earlier `release --all`

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** A store is rebuilt from a backup with no `held_for`, as 0.3.0 converted them, and the queue's `release --all` is run. The
operator then does what the changelog asks, converts the dump again, and loads it with `--replace-backup`. The address of the shelved
VM is now marked `held_for`, and is still given to a new VM.

**The promise.** 5. Such an address "is released only by name" (docs/estate-format.md).

**Cause.** Only `_spare` in `ledger/decisions/release.py` looks at the mark, at the moment of a release. `absences.keep_releases` then
takes the same subnet, address and port in the next backup for no news, whatever its attributes.

**Fix.** Once a backup is whole, `left_out.hold_again` takes its held addresses off the list of rows that were released before, unless they were released by name.

**Cost.** One pass over the backup's attributes, only after a replacement that follows a release. An address that was released by name, and whose
subnet was released after that, must be released by name once more after a replacement.

**Test.** `tests/outsider/test_held_for_after_a_release.py`.
