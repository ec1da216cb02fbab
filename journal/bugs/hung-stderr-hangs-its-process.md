# A process hung with the disk that its stderr was on

**Found by** reading. Fixed.

**How it showed.** In a test whose writes to the file never return, the process stopped at its next log line.

**Cause.** Each write waited at most a second for `poll`, but a regular file always polls as ready.

**Fix.** A line for a file is written by a thread of its own. The caller waits a second for it, and the next line another. Later lines are dropped until that write returns.

**What lost.** One lasting thread would need care at each fork, and would take the signals that the supervisor waits for.

**Cost.** A thread is started for each line, unless stderr is a pipe, socket or terminal.

**Test.** tests/server/test_hung_stderr.py, which timed out before. It blocks the call, and uses no real hung disk.
