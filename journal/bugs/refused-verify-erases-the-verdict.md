# A refused `verify` erases the verified script and the signed verdict

**Found by** an independent tester (a model). Fixed.

**How it showed.** After `export --verify` and `handback --repair`, the operator ran `verify repair --dump DUMP` again. It exited 3, since
the store stands by. But `verified.sql` and the verdict were gone, and a standby cannot make them again. They are the only record of the
SQL that was applied, with its mending and locks, and of the differences that were signed for.

**The promise.** docs/cli.md: with exit code 3, nothing was changed.

**Cause.** `verify_on` calls `forget_verification` before it takes the export. By reading, a store that is merely unreachable now has
the same effect, and `export --verify` in standby rewrites the folder's other files before it is refused.

**Fix.** Both commands refuse in standby before they touch the folder. `verify` removes the two files only once it has a new export to compare with.

**Cost.** None.

**Test.** tests/real/machines/test_refused_verify_erases_the_verdict.py
