# An option that is given twice loses its first value

**Found by** an independent tester (a model), using Rollcall as a hosting company would.

**How it shows.** `provision --subnet front --subnet back` exits 0, and the VM has one card. `release --subnet a --subnet b` releases only `b`.

**Cause.** The parser keeps an option's last value.

**Fix.** Every command refuses a second value for an option that takes one (`cli/main.py`). Flags and lists may still be repeated.

**Test.** `test_a_second_value_is_never_dropped` in `tests/cli/test_commands.py`.

**Cost.** A wrapper can no longer pass a default and let its caller override it.
