# Replacing the backup can stop every replica for good

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** On real libvirt, guests had disks that the backup names by `path`. Some of them then stopped or migrated. After that,
`rollcall rebuild --replace-backup --backup EXPORT` ended with exit code 6. All three stores logged `KeyError: 'hosts'`, and failed on the same
log entry at each restart. Nothing could be read or exported any more. The queue itself advises `--replace-backup` before a `seal`.

**The promise.** docs/backups.md: "Any backup can be replaced in this way."

**Cause.** A host's row lists its `unnamed_disks`, and so is renamed when the joins change. If that row has an ended version,
`Claims.withdraw` calls `touch_rows("hosts", …)`, and `touched` has no such table.

**Fix.** Only the tables that are judged are noted for judging. It costs nothing. No release had the bug.

Random stories of guests, backups, matches, sweeps and restarts (tests/ledger/test_renaming_stories.py) found no other entry that raises.
One in 150 showed another fault. A `match` on a port renamed only the hosts that had it under that id, although the word is on the card, which another host may
know by an `interfaceid`. That host's row could then never be taken back. Now all hosts of the port's VM are renamed.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_backup_is_replaced_after_a_guest_with_a_disk_known_by_path_has_gone`.
