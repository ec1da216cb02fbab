# A verified script may not apply to a PostgreSQL database that is not in UTF-8

**Open. Found by** an independent tester (a model). In a LATIN1 database, one new VM with a euro sign in its name stopped the script at `COPY`. It rolled back.

**Cause.** The scratch database is always in UTF-8, whatever the dump's encoding. The guard's fingerprints hash the server's bytes, so by the code, any text that is not ASCII should stop it too.

**A fix** would create the scratch database in the dump's encoding, and replace the characters that it lacks in staged names. Until then, restore into a UTF-8 database.

**Fixed beside it.** The stamp's table was always in `public`, where the owner of the tables may have no right to create one. It is now in a schema that the map writes to.

**Test.** `tests/maps/test_applying.py`, as an expected failure.
