# A list under way loses its cursor to a second one, while three cursors that have reached their end are kept

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** Three lists are read to their end at one replica. Two callers then each ask for a first page. The
first caller gets 409 `cursor-expired` for its second page, at once, although only two lists are under way. It stays so
for ten minutes, so two `list --all` side by side can fail.

**Cause.** `Surveys._start` displaces a cursor that nobody has followed yet before any that was followed, and a cursor
stays after its last page.

Shown by `tests/outsider/test_cursor_displaced_by_finished.py`.

**Fix.** A cursor whose latest answer was its last page makes room first. It still stays until then, for a retry.

**Cost.** With four cursors in use, a retry of a last page may get `cursor-expired`.
