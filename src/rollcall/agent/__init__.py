"""The agent process: sockets, disk and clocks around `rollcall.agent.core`."""
