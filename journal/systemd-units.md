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

**What stopping the agent ends.** With `KillMode=control-group`, a process that an `act` script had left running was killed
with the unit, so a restart of the agent stopped guests. Without systemd the opposite happened. We killed a real agent
during a `create`: its successor sent a baseline while the script still ran, which is what frees a reservation. Besides, a
guest that kept the script's stdout was killed at the script's time limit.

| Way | Why not |
| --- | --- |
| The action dies with the agent | A request that it has sent to a daemon goes on. An action that ends while its agent is paused would lose its guest |
| The action inherits a lock in the state folder | So do its guests, for ever. And the folder may be lost |
| A keeper process for each program, which the next agent finds in `/proc` | Chosen. Each program of an action costs the start of an interpreter |

We reasoned about the first two and built the third. A keeper can be killed too. `PR_SET_PDEATHSIG` would then end the
script but not its children, so the keeper holds a pipe whose closing makes the kernel kill the whole group. The agent does
the same for a scan's programs. The first version waited silently inside the scan, which with a long `timeout_s` left the
store waiting for a baseline with no reason given. It now goes blind and says why.

**The script's time limit.** `act` first shared the scan's 5 s. With a script that waited 8 s for a daemon, two provisions of
one address were each told that no VM was created, and both VMs then ran with it. The script now has an hour. One that hangs
leaves its host blind, which costs only time.

The unit has `KillMode=process` since. `tests/agent/test_restarts.py` signals only the agent, as that does. We ran the
changed unit in one emulated guest, with all three replicas beside it. A guest that kept the script's stdout outlived a
restart, a SIGKILL and a stop of the unit. A `create` that a restart interrupted ran to its end, and its VM then read `live`.
