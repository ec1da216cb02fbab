# A repeated `handback` dropped its options

**Found by** an independent tester (a model). Fixed.

**How it showed.** The operator interrupted the command, and ran it again with `--except hv-3`. It released hv-3 and exited 0.

**Cause.** During a release the command only showed the progress.

**Fix.** It refuses options that the release was not signed with, and names `--cancel`. It says that a backup is not compared.
It also exits 1 if a colleague cancels the release, and signs none after a cancel that followed its comparison.

**Cost.** None.

**Tests.** tests/handback/test_command.py. The tester's script is right now, and so is its control.
