# A copy of an export that broke off passes for a whole backup

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** A copy of an export lacks ips.csv, or that file ends early at the end of a line. `doctor --backup` reads `ok`, and `rebuild`
takes it with no note. Reserved addresses are then free. So is the address of a VM on an attested host, although the export had named it.

**The promise.** An export "can serve as the next backup", and one that is malformed is refused. In a backup that a person made, a missing file
is an empty table. An export always has every file, and its manifest.json counts the rows of each.

**Cause.** `Contents._add_folder` in `backup/folder.py` skips manifest.json, and `_is_exact` in `backup/read.py` only sees that it exists. Nothing
compares its `rows` with what was read. An operator may edit an export on purpose, and could then be told to remove the manifest.

**Test.** `tests/outsider/test_cut_export_passes_for_whole.py`.

**Fix.** `backup/exported.py` refuses a folder of exported tables that lacks one, with or without its manifest, a table with fewer rows than the
manifest counts, and a last counted row with no line end. `tests/backup/test_exported.py` cuts a file at every byte.

**Cost.** Whoever removes rows on purpose must correct the count. Adding or editing rows needs nothing.

**What that fix missed.** A copy with all seven tables, the last of them cut, and no manifest still passed, and so did a cut hosts.csv as a
roster. Now a CSV export's folder needs its manifest, a roster is compared with the manifest beside it, and an exported table with no
manifest must end its last line. Whoever has lost the manifest must name each file.

**What stayed open in 0.4.0.** A table that is given on its own, or was saved from SQL, and is cut at the end of a line, is byte for byte a whole
table with fewer rows. We took "no reader can tell" to mean that no fix was possible. But a reader can tell that it cannot tell: such a table is
now refused without a manifest. See [ids-and-manifests](../ids-and-manifests.md).
