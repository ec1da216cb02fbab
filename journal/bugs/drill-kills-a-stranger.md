# The end of a drill can kill a process that is not its own

**Fixed.** The watcher forgets a group before its number is freed, and kills each group only once.

**How it shows.** In one CI run two short-lived processes of unrelated tests died of SIGKILL. Each led a process group, and memory was not short.

**Cause.** A drill killed and reaped its children, and its watcher then killed their groups again by number. A busy machine goes through all 32,768 numbers
in under a minute, so a new process can have one by then. That this killed those two is inferred: no sender was recorded.

**Test.** tests/drill/test_janitor.py failed without the fix.
