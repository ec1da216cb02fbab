# `changes --follow` quit if it began in an outage

**Found by** an independent tester (a model): `clients/follow_quits_in_an_outage`. Fixed.

**How it showed.** It exited with 5 after 20 s.

**Cause.** Its first `status` was outside the loop.

**Fix.** With `--follow` there is no such call.

**Tests.** tests/cli/test_true_exit_codes.py.

**Cost.** None.
