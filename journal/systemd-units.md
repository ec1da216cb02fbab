# The systemd units

**Problem.** The units in `deploy/` had never run. `systemd-analyze verify` had nothing to say about them.

**Method.** Two emulated Debian 12 guests (systemd 252), set up by the commands of `docs/setup.md`: one with a replica, one
with a gateway and an agent that has an `exec` source. The other two replicas ran outside. The install ran in the guests'
folder before they booted. No libvirt source ran under systemd.

Enrolment, a rebuild, reads and an export through that replica worked, and the sandboxing refused nothing. All three
units came back after SIGKILL and after a reboot.

**A late address stopped a replica for good.** Started before its address existed, `rollcall server` exited with 2, and
`RestartPreventExitStatus=2` took that for a bad config file. So did the gateway. After a power cut that is one replica
fewer, and a cold start needs nearly all. The units now retry for ever, and came up once the address did. A bad config
file now costs a start every few seconds.

**What stopping the agent ends.** A process that an `act` script had left running was killed with the unit; one started
through `systemd-run` was not. `KillMode=process` would spare both. But it would also spare an action under way, which
could then take effect after the next agent's baseline. So the unit ends everything, and the docs say how to start a guest.
Sparing guests alone would need the agent's programs to die with it by some other means.
