"""Tries a repair on a scratch server, and compares what OpenStack would build from the result with what runs."""
