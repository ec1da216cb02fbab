"""The gateway process: sockets and clocks around `rollcall.gateway.core`."""
