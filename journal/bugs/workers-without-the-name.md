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

Counting every nameless orphan lost. Nothing would tie it to the cloud, and no name in `legacy` could lift the doubt. For that reason one with no mark, which no agent saw with its daemon, is taken for what it looks like: another program.

**Tests.** tests/machines/test_workers.py. Five cases failed before the first fix, and those of orphans before the second. The orphan with no mark is an expected failure.
