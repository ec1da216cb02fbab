# `plan stop` of a stopped copy leaves its autostart on

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** There was nothing to do, and the next boot of its host would start the copy.

**Cause.** No row showed autostart.

**Fix.** A stopped VM has the attribute `autostart`. `plan stop` and a reversible resolution then draft a stop, which is done only once that has gone.

**Cost.** One more call to libvirt for each stopped domain in a scan.

**Test.** tests/real/machines/test_what_outlasts_a_scan.py.
