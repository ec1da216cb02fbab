"""`rollcall recover`, which runs the night's other commands in their order. See journal/one-guided-command.md."""
