# How does CI fit into 20 minutes?

CI took 47 minutes on 32 cores. It ran lint, the suite on 8 workers and the labs in turn, and stopped at the first stage that
failed. No check could be dropped, and no fault test loosened.

## Where the time goes

All was measured on a machine that other work kept at a load of 30 to 160, so wall times are too long and the plan rests on CPU
seconds. Those were sampled over the process tree, because tests kill processes whose time then reaches no parent.

| Stage | Work | Cores | Memory | Given | Expected |
| --- | --- | --- | --- | --- | --- |
| Suite, 6,200 tests | About 16,000 s of workers' time, two thirds in `tests/outsider` | 0.9 a worker | 0.8 GiB a worker | 16 workers | 17 min, less on an idle machine |
| 70 labs | 7,275 s of labs' time, and at least 10,500 s of CPU | 1.5 a lab | 4.1 GiB a cloud | 10 at once | 12 min |
| Installing | 70 s, and 3 minutes more on a new machine | | | First, alone | |

So the stages side by side keep about 29 cores busy, with 55 GiB. **The expected times are computed from parts, not timed as a whole.**
About 23,000 s of CPU is 12 minutes on 32 cores, so more workers would gain little and would make deadlines fail.
The suite's scratch folders reached at least 3.3 GiB with 13 workers. The labs live in memory, but for 240 MB that they share.

## What was changed

| Change | Gain by itself |
| --- | --- |
| Stages side by side, 16 workers and 10 labs | Most of the gain. Below 16 cores they still run in turn |
| `OPENBLAS_NUM_THREADS=1` in the tests | Importing numpy took 1.53 s of CPU, spinning on 32 threads, and now 0.13 s. The command line already set it, but six workers start for each dump that a test reads in its own process |
| Bytecode is cached even if `PYTHONDONTWRITEBYTECODE` is set | Not measured alone. It was set on this machine, so each process compiled all that it imported of the editable source |
| OpenStack's databases are migrated once and copied | About 35 s of CPU in each of 25 clouds, a tenth of a cloud's cost |

The copy is of MariaDB's files after a clean shutdown, so a lab has exactly what the migrations made. Its key is the release's
packages and the controller's settings, so another release or driver gets its own. It lasts for one run and cannot go stale.

The labs' environment is a copy of the suite's, plus libvirt's binding. The suite used to run before the binding was installed,
and so showed that Rollcall works without it. Installing everything first would have dropped that check silently.

## What was not

- **The guess that building a cloud is the cost was wrong.** It takes 50 s, not three minutes. Of the labs' CPU, QEMU takes 14%, and the rest
  is spread over OpenStack's daemons, their 1,148 privsep helpers and Rollcall. Most clouds restart every daemon as part of their story.
- **One cloud for several files.** A reset that missed something would hide a failure: [the-openstack-lab](the-openstack-lab.md).
- **Rarer garbage collection in OpenStack's imports.** They take 2 to 3 s a daemon, and it saved between nothing and 13%.
- **Rarer periodic tasks.** They are what acts on a wrong database, so they are the test.
- **Debian's Python.** It ran a small loop in 0.60 s against 0.99 s, being built with profiles. But CI would differ from `make test`.
- **`nice` for the labs.** It shields the suite's shorter deadlines. But on a shared machine the labs would get a tenth of the
  suite's share, and they have leases too. Both passed at equal weight under the loads above.
- **A table of durations, to start the longest first.** By name, the clouds (69 to 455 s) come before the machines (6 to 158 s),
  and the longest is in the first wave. The suite's longest test takes three minutes. A table would need upkeep to gain about one.
- **Installing the labs' packages while the suite runs.** It saves three minutes on a new machine, but tests would see programs appear.

The first timing of the suite had 40 failures. The checkout had been rebased under it, and the wire's version changed in mid-run.
Measure in a clone.

## The estimate was wrong

The parts added up to 15 to 18 minutes. A whole run on an otherwise idle machine took 1,406 s, or 23 minutes: 1,288 s for the suite's 6,942 tests,
and 1,285 s for the 75 labs beside it. The load was about 90. In a run beside a little other work the cores were 96% busy, and a cloud's lab took 6 minutes
where it takes 3 alone, so more workers cannot help. **The goal of 20 minutes is not met.** What is left to try is less work: one cloud for several files,
and a fast test in place of each slow one that needs no processes.

The machines' labs now start before the clouds', so that their failures show early.

## A lab that failed by chance

At that load a whole run failed in one lab. The fourth of twelve provisions was refused, because both hosts had been unreachable for over 10 s.
The refusal was right, and the lab's logs had ended with it. **What silenced the hosts is not known.**

| Tried on that lab | Result |
| --- | --- |
| A quarter of a core for the whole lab, four times | Passes |
| One core shared with 48 busy loops for 30 s | Passes. The leader does not count its own stalls against a request |
| Its agents, its replicas, or libvirtd and OVSDB paused for 8 s | Passes |
| libvirtd paused for 22 s on both hosts | The same refusal, word for word |

So the hosts' scans stalled while the store did not. One wrong guess was that the scheduler gives each of a drill's processes, which lead sessions,
as much as all the labs together. A busy loop beside 16 others got more of a core, not less, when half of them led sessions.

Since then each stage has cores of its own, so that a drill cannot take the labs', and eight labs run in place of ten. CI uses Debian's Python after all:
a command starts in 0.19 s of CPU against 0.23 s. A failed lab prints the end of each of Rollcall's logs, and the suite names a failure when it happens.

## In 0.7.0: 36 minutes

The labs take 18.5 minutes, with the simulated tests beside them for 10.5, and the process tests then take 16. Lint now runs on the simulated tests' cores, which should save its half minute.

Those cores then idle for over five minutes, so we looked for process tests that need no process. An audit hook noted each test's processes, sockets and threads, in the likely files of ten folders.
The files with none took about 400 s in all, which is 25 s for each of 16 workers. That did not pay for a list of files that would need upkeep. **The goal of 30 minutes is not met.**
