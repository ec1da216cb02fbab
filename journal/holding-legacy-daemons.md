# Holding nova-compute and the neutron agents

**Problem.** These daemons act without asking the agent. An earlier trial fenced nova at libvirt with polkit: the domain
survived, but nova went on to delete its port. The fence must stop the daemons themselves.

| Option | Judgement (only the last was built) |
| --- | --- |
| Stop the service | Needs to know each site's service manager. Stopping a unit may end its whole cgroup, with dnsmasq in it |
| Freeze its cgroup | Freezes the same children |
| Block the message bus | Leaves the periodic tasks running, and changes the host's firewall |
| **SIGSTOP** | Reaches one process. The kernel holds the state, so the agent needs no memory of it, and a scan reads it back from `/proc` |

A hold is not sticky: a daemon that is started anew makes the host unfenced again, and needs a new approval.

**Which processes are this machine's.** Several hosts can share a process table, in a lab or in containers. The mount
namespace cannot tell, since libvirt and systemd give their children their own. A process counts if it shares the agent's
network namespace or its UTS namespace, which covers both a service in a container on the host's network and one in a
network namespace. It also counts if it has [the host's sockets](bugs/gaps-around-old-daemons.md).

**Migrations.** Nova activates the destination's port binding after the guest has moved. Held at that moment, it would leave the
guest without a network. This was reasoned, not tried; `hold` is refused while one of nova's VMs migrates.

**Waking.** A stopped daemon's socket keeps receiving, so SIGCONT may run orders that a stale controller sent meanwhile.
Killing it instead would be safe, but only where something restarts it. So it takes `--resume`, and is [refused while input waits](bugs/gaps-around-old-daemons.md).

## How daemons and their unfinished work are found

Inside uwsgi or Apache, `neutron-api` is known by its title, its user or uwsgi's file. An Apache whose configuration mounts it, with none of those,
may serve others in the same workers: it keeps its host from being fenced, until you stop it or add its program to `legacy`.

A name in `legacy` matches a program, a script of Python, Ruby, Perl and the like, or Java's main class, jar or a folder on its class path.
A systemd service or shell script of that name also leaves the host unfenced. To hold that, add the name of its program.

Unless nova runs free, a VM's folder in its `instances_path` that has no domain makes the host unsure, since the VM may be
in a hard reboot. Let nova finish, or move the folder away if it was left behind.

On shared storage, no folder shows its host. There, **start the agent 11 minutes before the hold**, or the host is unsure until nova has run free for that long.
Where nova is dead, agents list up to 20,000 such `folders`, and a VM that has one but no domain reads `unknown`.
