# An incident's releases and volume kinds counted in the next one

**Fixed** before any release.

**Found by** asking of each field of `Operator` what it means a year later.

**How it showed.** After a hand-back, three nightly backups and a second rebuild, an address and a shelved VM's volume that the database
still kept read `absent`, since the first incident had released them. A volume once declared multi-attach took a further VM, though
it may have been retyped. A range added in the first incident gave out addresses, though the database had never taken it.

**Fix.** `StoodBy` forgets releases and kinds, as it does attestations and the roster. An added subnet ages out like a reported one.

**Test.** `tests/standby/test_cycle.py`. Each of the three failed without it.
