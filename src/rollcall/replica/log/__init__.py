"""The log process: its files, its connections, and the loop that drives `rollcall.replica.log.core`."""
