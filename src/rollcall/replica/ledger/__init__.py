"""The ledger is a deterministic function of the log. This package applies entries to the facts, and saves snapshots."""
