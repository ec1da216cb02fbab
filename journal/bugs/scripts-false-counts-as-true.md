# A script's `"leftover": false` counts as true

**Found by** an independent tester (a model), on real processes.

**How it showed.** A running VM read `stopped`, and `plan conflicts stopped-duplicates` drafted its deletion.

**Cause.** Some attributes count by being there, and a script's `false` became the text `false`. Only two of them were dropped.

**Fix.** `script._MARKS` names all six. `shareable` is not among them, since its `false` says something.

**Cost.** None.

**Test.** The last in tests/machines/test_exec.py. The tester's script is right.
