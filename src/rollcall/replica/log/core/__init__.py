"""The replicated log as a pure state machine. `node.Node` is the whole of one replica; a driver supplies the I/O."""
