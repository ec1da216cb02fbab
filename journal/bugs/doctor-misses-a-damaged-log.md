# `doctor` said nothing of a damaged log

**Found by** an independent tester (a model): `store/doctor_misses_damaged_log`. Fixed.

**How it showed.** A replica set its log aside and rejoined. docs/replicas.md says that `doctor` names this, but every check passed.

**Cause.** There was no such check.

**Fix.** A replica lists its `log.aside-*` folders, and the check `log` warns of them.

**Cost.** It also warns after a restore or an override, until that folder is deleted.

**Test.** `test_doctor_names_a_damaged_log` in tests/outsider/test_untrue_commands.py.
