# A held daemon's workers ran on, while its host read `fenced`

**Found by** an independent tester (a model), with multiprocessing's `spawn` under supervisord. All eight orders sent during the hold were carried out. Fixed, but for the remainder below.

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

**Remainder.** A worker whose daemon has died before it is nobody's descendant, and is missed.

**Tests.** tests/machines/test_workers.py. Five cases failed before. The remainder is an expected failure there.
