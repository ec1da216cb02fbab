"""The agent as a pure state machine. `AgentCore` in `core` is the entry point."""
