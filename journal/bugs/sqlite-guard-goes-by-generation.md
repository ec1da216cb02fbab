# The guard of a SQLite export takes the generation for the store

**Found by** an independent tester (a model).

**How it showed.** In each case a CSV folder gets the opposite answer.

- Two stores under `rebuild --observe` both have generation 0. The second lacks a host, and replaces the only record of its VM.
- A restored store, before `epoch advance`, replaces the file that has a later VM of a silent host. This one has no test.
- After `--replace-backup` and `epoch advance`, a store is refused its own file as `poorer-export`. That is a regression from 10e35fd7.

Also, a file that was cut short can no longer be replaced: `write-failed`, "database disk image is malformed".

**The promise.** An export does not replace one that may know more (docs/export.md), which 30ae2300 extends to SQLite.

**Cause.** `_check_loses_nothing` in `export/sqlite.py` compares only the generations.

**Fix.** The table `manifest` holds the whole manifest, and the folder's rule (`why_poorer_than`) judges it. A file of 0.5.0 goes by its
generation and log index. One that is too damaged to open is replaced. `tests/export/test_replacing_sqlite.py` covers those two.

**Test.** `tests/outsider/test_sqlite_guard_goes_by_generation.py`
