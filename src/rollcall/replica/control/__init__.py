"""One replica's store as a state machine: it applies the log, feeds gateways, and plans when it leads."""
