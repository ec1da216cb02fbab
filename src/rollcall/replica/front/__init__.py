"""The process between a replica and its gateways."""
