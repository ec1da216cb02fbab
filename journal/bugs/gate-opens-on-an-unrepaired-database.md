# A hand-back that is run again opens neutron's gate on an unrepaired database

**Found by** an independent tester (a model), in one run on real OpenStack. Partly fixed.

**How it shows.** The command is killed during the release. The database is lost again, a gate is started, and the bare dump is restored. `handback --repair` is run again, and the gate opens on a database that lacks six running VMs' ports.
What neutron then does was not measured.

**Cause.** The command looked for the repair's stamp only if it had a release to sign. Before there was a gate, one that merely followed a release started no daemon by itself.

**Fix.** With OpenStack's `--repair`, it now always looks.

**What is left.** A command that is resumed without `--repair`, as `recover` resumes it, does not look. Nor does one that stays alive through the second loss.
The cure is for each invitation to depend on the stamp, which the store's copy of the verdict has.

**Test.** `test_a_release_goes_on_only_with_the_repaired_databases` in tests/handback/test_command.py, with the resumed command as an expected failure.
