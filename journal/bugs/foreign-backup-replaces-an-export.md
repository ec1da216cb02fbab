# A store with another cloud's backup overwrites this cloud's last export

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** The store is lost, and a new one is rebuilt from a twin cloud's backup by mistake. `rebuild` stops with `foreign-backup`, and the
store provisions nothing. An `export` to the usual folder, as from a nightly job, then succeeds with no warning. The folder now has the other
cloud's subnets and VMs. This cloud's labels, reserved addresses and added subnets are gone, and that folder was the backup to use instead.

**The promise.** "That export may be your only backup", so a poorer one does not replace it (docs/export.md). The same store with no backup
at all is refused.

**Cause.** `_why_poorer` in `export/archive.py` takes any `backup` in the manifest as enough, and `Surveys.export` does not look at
`backup_foreign`.

**Test.** `tests/outsider/test_foreign_backup_replaces_an_export.py`.

**Fix.** The store exports nothing while its backup is foreign, to any place: mixed with the reports, that backup would pass for this cloud's
at the next rebuild. The verdict comes only once the reports are in. Until then, unless a subnet or a VM already ties the backup to this cloud, the
manifest has `backup_unchecked`, and such an export replaces none that came from another backup (`tests/export/test_last_good.py`).

**Cost.** With a foreign backup, the operator must replace or trust it before exporting, as before provisioning.

**What that fix missed.** With under 20 VMs, and hosts of the same names that had all answered, the backup was neither foreign nor unchecked,
and the export was replaced. A backup that has VMs or subnets now stays unchecked until one of them is reported. If a cloud's own backup has
none left, its first export needs a new folder or `--trust-backup`, and the refusal says so.
