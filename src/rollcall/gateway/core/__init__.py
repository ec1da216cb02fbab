"""The gateway as a pure state machine. `GatewayCore` in `core` is the entry point."""
