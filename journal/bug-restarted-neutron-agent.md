# After a repair, a silent host's neutron agent that starts anew cuts off the ports that are newer than the dump

**Open.** It was a known limit of 0.3.0. Its other half, a new network taking the silent host's VLAN or VNI, is closed
(`test_no_segment_that_it_could_use_is_given_out`).

## How it shows

hv2 is cut off during the repair. It returns, and its neutron agent restarts before the second repair. The port of a VM that was made
after the dump goes to VLAN 4095. A port that the dump has on hv2 stays wired. `tests/real/cloud/test_dark_restart.py` shows both, and
the first is marked as expected to fail.

## Cause

The agent asks neutron about each port by its id, and calls `port_dead` on one that is not defined or not bound to its host.

## What was considered

None of these was built.

- **Writing the port.** Only the silent host knows its id. DHCP gives a MAC and an address, which is why the stand-in keeps the lease
  and no more. A port that has moved there has a known id, but could be on any silent host, and has one active binding.
- **Holding the daemon.** That needs an approved command to Rollcall's agent on the host, which is the one that does not answer.
- **Keeping the host from the message bus.** That works, but hosts share their login, so it is a firewall rule that the repair's SQL cannot write.

The report and the manual tell the operator to do the last.

## Why no SQL can mend it

neutron 21's source was read for a row that would stop one host's agent before it reaches its ports.

- The agent asks for a port with `bulk_pull` and the port's id. The request names no host, so every host gets the same answer for an id.
- An id that the database lacks gives an empty list, not an error. Only an error would make the agent retry in place of `port_dead`.
- The calls that do name the host come first, but cannot stop it. `rpc_loop` logs a failure of `tunnel_sync` and goes on to the ports, and
  `report_state` only logs one too.

So the repair would have to write an id that nothing reachable knows. What is left is to write no repair while a hypervisor is silent,
which would let one dark host keep the whole cloud down.
