# A held daemon's workers ran on, while its host read `fenced`

**Found by** an independent tester (a model), with multiprocessing's `spawn` under supervisord. All eight orders sent during the hold were carried out. Fixed.

**Cause.** A process counted only by its own command line. A forked worker has its daemon's, but one that is started as `python -c` has no name at all.

**Fix.** A descendant that runs its daemon's own executable is a worker, and is held, counted and killed with it (agent/machines/daemons/workers.py).

| Option | Why not |
| --- | --- |
| Every descendant | Guests, dnsmasq and proxies are descendants too |
| Every process of the service | Likewise, and supervisord has no control groups |
| Only those with no name | It misses workers that take a title, or have a script of their own |
| Refuse the hold | Nothing that the operator could add to `legacy` would lift that |

A script in a session of its own is taken for a service, and OpenStack's scripts for helpers such as privsep. Any other script in the daemon's interpreter is held, even if it serves consoles.

**Cost.** One `readlink` for each process in a scan, on a host where a daemon runs.

**A worker that outlives its daemon** is nobody's descendant, and was missed. Two things now find it.

| Evidence | Covers |
| --- | --- |
| The agent keeps the workers that it has seen, by number and start time, in daemons-1.json | Any worker, if an agent ran before the daemon ended. One that has since changed its program or session is let go, as a service |
| A `python -c` bears its daemon's mark: its unit's name, `SUPERVISOR_GROUP_NAME`, the shell's `_`, or a fork server's `main_path` | The likelier case, in which the daemon was killed before any agent was installed |

**An orphan with no mark** was first taken for another program. But the machine usually keeps some trace of its daemon (agent/machines/daemons/traces.py).

| Trace | Why a worker has it |
| --- | --- |
| The daemon's script lies beside its interpreter | A worker is started with `sys.executable`, and packages and virtual environments put their scripts there |
| The script lies in its working folder | It inherits that |
| The script's path is in its memory | multiprocessing sends it to each worker that it spawns |

A trace proves less than a mark, so the process is not signalled. The host is not fenced, and the hold is refused with the process's number.

**What no system can tell.** Take two machines with the same files. On one, a daemon started `python -c CODE` with an empty environment, in `/`, outside any service, and was killed before an agent came.
On the other, an administrator typed the same command and logged out. The kernel keeps no former parent, so both have the same processes, memory and files. The daemon is in a folder of its own, so nothing in either points to it.
Any agent gives both the same answer. To say "not fenced" of both is to say it of every process that has lost its parent, since a worker could as well be a shell or a binary, and every daemonized service and guest has lost its own.
Then no host is ever fenced. So `legacy` is the operator's word on which programs act for the old cloud (assumption 1), and such a process is one that it leaves out.

**Tests.** tests/machines/test_workers.py. Five cases failed before the first fix, and those of orphans before the second. The orphan with no mark was an expected failure before the third.
