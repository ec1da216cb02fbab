# Ctrl-C was dropped if it landed in a finalizer

**Found by** the storm of faults in tests/outsider/test_upgrade.py, once, on a busy machine. Fixed.

**How it showed.** `rollcall rebuild` printed "Exception ignored in", with a traceback that ended in `KeyboardInterrupt`, and ran on.

**Cause.** The signal's handler ran inside a weak reference's callback, and Python drops whatever is raised there. The handler for SIGTERM, which unwinds a command so that its scratch files go, had the same hole.

**Fix.** Every command installs a hook for such dropped exceptions, which sends the signal again 50 ms later. The storm's test is unchanged.

**Test.** tests/cli/test_dropped_interrupts.py raises each signal in a finalizer. Both cases failed before.
