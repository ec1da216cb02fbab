"""One replica: its log, its store with the ledger and its queries, and the processes around them."""
