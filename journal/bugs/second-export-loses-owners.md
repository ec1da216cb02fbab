# A second store's export replaces the only record of a volume's owner

**Found by** an independent tester (a model). Fixed.

**How it showed.** A storage node knew no owners. One store was rebuilt from a backup that gave a volume to project q, and exported that.
A second store was rebuilt from an older backup, which lacked the volume. Its export replaced the first, and the volume had no project.
If the first export has one row more, it is kept.

**The promise.** docs/export.md: a store "does not replace a folder or SQLite file that may know more than it does".

**Cause.** `export/lost_rows.py` compares only keys and places, and takes any row that an agent reports for as good as the earlier one.
So by the code, all that only a backup or a request gave can go: owners, names, and a subnet's gateway, pools and `kept_back`.

**Fix.** Another store's export is also kept if the new one lacks its owner or name for a VM or volume, or a subnet's gateway, pools or `kept_back`. A value that only a backup gives does not replace one.

**Cost.** That also refuses a newer backup's other owner: export to a new place. Labels and other attributes are not compared.

**Test.** tests/export/test_lost_owners.py.
