"""The ledger: a deterministic function of the log. Claims go in, verdicts come out."""
