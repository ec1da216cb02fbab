# A lapse did not name a binding that was still queued

**Found by** the simulator, in seed 21 of the profile `late`, once [random orders could land late](../record-of-steps.md). Fixed.

**How it showed.** A lost request was told `lapsed`, with three bindings that it had left. Its registrar's script then made two more, and a repeat listed five.
The outcome was right, and those addresses were held all along. But a caller who tidied by the first list missed two.

**Cause.** `made.with_leftovers` read only the bindings that were reported, and not the registrar's pending steps.

**Fix.** It adds those, as "It may leave". The simulator takes that and "It leaves" for one answer, and still fails on any line that comes or goes.

**Test.** tests/ledger/test_eras.py.
