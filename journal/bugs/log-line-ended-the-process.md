# A log line that could not be written ended or wedged the process

**Found by** an independent tester (a model), parts: log and guards.

**How it showed.** With stderr on a full disk, `rollcall server` exited. An agent never scanned again, or never dialled again,
because it logged just before it told its state machine of a result.

**Cause.** The logger let `OSError` through, so every call of it was a way out of its function.

**Fix.** One place: `common/logs.py` writes to the descriptor itself, and drops what fails. Python's buffer would have kept the
failed bytes, and changed the exit code to 120. A line that was cut short is ended before the next. A pipe that nobody reads was the
same mistake in another form: it gets 1 s, and then lines are dropped until it has room.

**Test.** `tests/server/test_log_lines.py`.

**Cost.** Lines are lost while they cannot be written, and each costs two more system calls. On a pipe, lines above 4 KiB from two
processes may interleave, as they could before. A file on a hung disk still holds up its writer: `poll` cannot see that, and a
thread for it would not survive the supervisor's forks.
