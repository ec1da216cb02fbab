# `backup restore` took a dump that lacked rows

**Found by** an independent tester (a model). Fixed.

**How it showed.** It restored 2 of 8 ports from a dump made with `--where`, and exited 0.

**Cause.** The reader checked only the tables that were asked for, and a restore asked for none.

**Fix.** A restore checks every table. The repair's script also stops at an unfinished restore of any of its databases, where it looked only at `nova_api`.

**Cost.** A dump that leaves out a table's rows on purpose needs `--unchecked`.

**Tests.** tests/real/machines/test_stored_programs.py and tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right.
