# A verified script did not apply to a PostgreSQL database that is not in UTF-8

**Found by** an independent tester (a model). Fixed. In a LATIN1 database, one new VM with a euro sign in its name stopped the script at `COPY`. It rolled back.

**Cause.** The scratch database is always in UTF-8, whatever the dump's encoding. And the guard's fingerprints hashed the server's bytes, so one `é` in the dump stopped the script too.

**Fix.** Fingerprints hash the text as UTF-8. Before the plan is made, names lose the characters that the dump's `client_encoding` lacks, so that `name_taken` and every check see what will be stored.
Projects get an escape and not `?`, or two customers could become one. Replacing characters as the script runs would need no word from the dump, but two names could then collide after the verification.
A dump that was made with `--encoding=UTF8` hides its database's encoding. Such a name then still stops the script, which rolls back.

**Fixed beside it.** The stamp's table was always in `public`, where the owner of the tables may have no right to create one. It is now in a schema that the map writes to.

**Test.** `tests/maps/test_applying.py`.
