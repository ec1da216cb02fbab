# Four faults of the hold and the release under a real systemd

**Found by** an independent tester (a model), who booted systemd 257 in private namespaces. Every earlier test had a stand-in for it, which did what its author believed. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The hand-back killed a running QEMU | The daemon's wrapper script ended with it, and systemd emptied the control group. The agent looked for guests only if the daemon was the main process, and knew only QEMU | Nothing is killed while any guest could end with the daemon |
| A host read `fenced`, and its daemon then started on the stale dump | cinder-volume exits without its database, and Kolla's units wait 11 s. The agent knew only processes | A daemon that is about to be started is free, and the hold waits for it |
| `systemctl restart`, which the manual advised, ran a held daemon's old order | systemd follows SIGTERM with SIGCONT | The hold adds an `ExecStop` that kills what is still stopped |
| A daemon under `runuser` stayed dead, and the hand-back passed | `runuser` and `su` stop themselves with their child, and so miss its end | Stopped wrappers are woken, and a service whose main process only launches the daemon is restarted |

## Which guests could end

A guest is a known monitor, by title or by file, any process with KVM, a tap or vhost open, or a process in a process table that is neither the host's nor a daemon's.
It is at stake in the daemon's service unless `KillMode` spares it, in any unit that systemd stops with that one (`PartOf`, `BindsTo`, `Requires`), in the daemon's container, and as the daemon's descendant.
The last is for `PR_SET_PDEATHSIG`, which /proc does not show. Moving guests to a scope of their own was dropped: it changes what runs, and loses their limits.

**Cost.** A daemon whose guests are its children, or share a supervisor's service with it, can only be resumed. What a service's own `ExecStop` does is not read.

## A daemon between two starts

| Option | Outcome |
| --- | --- |
| Stop or mask the unit | Dropped. A second kind of hold, which the agent would have to remember through the loss of its disk |
| Count every daemon as free for a minute after it ends | Dropped. Each `systemctl stop` would cost that minute |
| **Ask systemd, wait for the start, and stop the process** | Built. The daemon runs for the tenth of a second between two looks, in which Python has not imported it |

**Other supervisors** were first said to be past asking. A daemon counted in a pause only once the agent had seen it come back, so its host read fenced in the first pause, and always under cron.
But most do tell, and without any earlier sighting, which matters because the agent is often installed while the daemon is failing.

| Supervisor | Evidence |
| --- | --- |
| supervisord, Docker | Their own sockets say what is backing off or restarting, and what is left down |
| runit, daemontools, s6 | The service's `run` script, and whether it is wanted up |
| cron | A command in a crontab |
| A shell | A command inside a loop of its script |
| Any program that has outlived a child | The daemon's file is among its arguments, or in a script or settings that they name |
| Any other parent or container | The daemon counts for 70 s after it ends, while that parent lives. The agent keeps this through its own restart |

The last row is the option that was dropped above, now only where nothing can be asked. So stopping a daemon under Podman or a supervisor of the site's own costs 70 s.
At first a hold also failed during that time, which broke a lab that stops neutron's server and then holds. It now fails only on a supervisor's own word.

A site's own supervisor was said to show nothing before the agent had once seen its daemon. But it must know what to start, and in a pause it has collected a child, which /proc/PID/stat counts.
That second condition spares editors and pagers. A monitor that runs checks and has the daemon's full path in its settings cannot be told from a supervisor, as monit is both. It keeps its host unfenced while the daemon is down, and the hold names it.
Only local files are opened, once for each process, since a dead file server would hang the scan.

**What no system can tell** is a program that will fetch or compute the daemon's path when the time comes. Until then its machine is the same, byte for byte, as one on which it will fetch something else. sshd is such a program.
To doubt it is to doubt every host for ever. Once it has started the daemon, the next scan unfences the host. Name it in `legacy`, and it is held too.

tests/machines/test_what_an_agent_has_not_seen.py has real shells, and stand-ins for the rest. supervisord and runit were also tried by hand, and Docker, daemontools, s6 and cron were not.

The hand-back does not take such a daemon for started.

**Cost.** One `systemctl list-units` for each scan, and a `show` while a service is starting. A systemd that does not answer in 4 s blinds the agent.

## Stopping a held service

Mending only the advice would leave package upgrades and shutdowns, which restart services unasked. `KillSignal=SIGKILL` in a drop-in would go on killing later daemons if it were left behind.
The `ExecStop` names the held processes, and kills one only if it is stopped and in that service, so one that is left behind does nothing.

**Cost.** A `daemon-reload` at the hold and one at the release.

**Tests.** tests/real/machines/test_systemd.py boots Debian 12's systemd for each case, with none of the machine's own units.

**Between fork and exec.** On a machine with a load of 200, a hold ended well and the next scan found the daemon free. systemd calls a simple service `running` from its fork on,
and the agent read the commands only of services that were between two starts or had the daemon's name. So until the exec the host read fenced, and the hold had nothing to wait for.
An output file that is a FIFO holds the child there, which made it repeatable. The agent now reads the commands of each running service once, 100 a scan, and remembers them.
A daemon that ends between the listing and the look at its state no longer passes for held either; that race was seen only by reading.
