# After a repair, a silent host's neutron agent that started anew cut off the ports that are newer than the dump

It was a known limit of 0.3.0. Its other half, a new network taking the silent host's VLAN or VNI, was closed first
(`test_no_segment_that_it_could_use_is_given_out`).

## How it showed

hv2 is cut off during the repair. It returns, and its neutron agent restarts before the second repair. The port of a VM that was made
after the dump goes to VLAN 4095. The operator had followed the checklist; only a line in the report warned of it.

## Cause

The agent asks neutron about each port by its id, and calls `port_dead` on one that is not defined or not bound to its host. Rollcall
wrote the SQL that lets neutron start although it knew that such a host was unseen and unheld.

## Fix

`export --format openstack` writes nothing, and refuses with `hosts-not-isolated`, while a hypervisor is silent or skipped, or the list of
hosts is not proven whole. That ends when the host reports or is retired, or when the operator has taken the message bus from it and says
so with `--isolated HOST`. An agent that starts with no bus changes no port. A cloud without the Open vSwitch agent is not refused.

The same harm threatened a host that answers, if it runs a port that the repair cannot write, such as a new trunk's. Only the report said to keep
its agent stopped, and a service manager restarts one that is killed. That repair is now refused too, with the list, until `--isolated @unrestored`.

`attest` was the nearest existing word, but says that the host is off. That is false of one that is only cut off, and would let its
addresses be given out. Nor can it name a skipped or unlisted host. The option is not stored, so each repair asks again.

**Tests.** `tests/openstack/test_isolation.py`. `tests/real/cloud/test_dark_restart.py` meets the refusal, does what it asks, restarts the real
agent, and finds every port's VLAN and firewall flows unchanged, also after the second repair. It replaces a test that wrote the repair with no such step, which
is no longer possible. `test_dark_host.py` and `test_unlisted_witnessed.py` now give the word, falsely, and check all that they did before.

**Cost.** With a dark hypervisor, OpenStack stays down until the operator has made a firewall rule or changed the bus's password. Scripts that
export such a repair need the option. Rollcall cannot check the word: if it is false, the port is cut off as before.

## What does not work

- **Writing the port.** Only the silent host knows its id. DHCP gives a MAC and an address, which is why the stand-in keeps the lease
  and no more. A port that has moved there has a known id, but could be on any silent host, and has one active binding.
- **A standing `hold`, or a start condition that Rollcall's agent installs.** Nothing of Rollcall need be on a host before the disaster, so
  a host that has been dark since has no agent. Where there is one, neutron's can start before it.
- **A row that stops one host's agent.** neutron 21's source was read for one.
  - The agent asks for a port with `bulk_pull` and the port's id. The request names no host, so every host gets the same answer for an id.
  - An id that the database lacks gives an empty list, not an error. Only an error would make the agent retry in place of `port_dead`.
  - The calls that do name the host come first, but cannot stop it. `rpc_loop` logs a failure of `tunnel_sync` and goes on to the ports, and
    `report_state` only logs one too.
