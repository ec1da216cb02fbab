"""The store process: drives the ledger and serves gateways and the API."""
