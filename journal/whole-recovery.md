# Timing the whole recovery

The headline of 2.9 s runs from the operator's order until the rebuild has settled. The operator waits from the loss until the first new VM.
`python -m benchmarks.recovery` times that, by the commands of docs/openstack.md, and compares the restored databases with the estate.

**At Larkspur's size the repaired databases take 7.5 minutes, against a floor of about 3.** They took 25 before [the phases overlapped](#overlapping-the-phases) and the repair was written in sets.
Starting neutron and the hand-back's watches come on top, and are the larger part.
The goals of 10 minutes, and 3 from a standby, are missed. No run at that size has gone on to a new VM.

## What is real

MariaDB, both OVN databases, OpenStack 2025.1, three replicas, the bundle, every agent's code, the `ovn` source and its relay are real, and so are two hypervisors.
The estate's rows are patterned on a real dump's. On the other hosts libvirt, Ceph and the old daemons are made up, and the agent's own code turns their XML into rows.

- The simulated hosts describe their domains off the clock, ask the relay every 30 s, and do not copy or unpack the bundle.
- ovn-northd and ovn-controller are stopped, and the southbound database has no flows for the estate. So the new VM runs, but its port is not wired.
- neutron has eight API workers, and had one in the first figures. The hand-back watches no batch. The new VM is sent to a real hypervisor by name, which has `vif_plugging_timeout = 0`.
- There is one flavor, one image, one cell, IPv4 only, no deleted rows, no conflict and no dark host. The operator needs no time to read or type.

## The first figures

**The machine was shared**, a 32-core virtual AMD EPYC at a load average of 80 to 160. Run A had a share of 20 busy cores. The others had 8 cores, nearly to
themselves, but B and C ran beside Larkspur's last phases and its check. Its idle fleet takes 3 of those cores. Each column is one run, in seconds.

| Phase | A tenth: A | B, from a standby | C | Larkspur | Its CPU, but for the fleet and the idle | Floor |
| --- | --- | --- | --- | --- | --- | --- |
| Convert | 4 | Before | 4 | 22 | 41 | 5 |
| Start the store, enrol, `doctor` | 13 | Before | 14 | 28 | 66 | 7 |
| Rebuild, until every host is read | 8 | 2 | 13 | 149 | 96 in the `ovn` agent | 20 |
| Confirm and hold | 4 | 5 | 6 | 15 | 34 | 1 |
| Copy the northbound database | 3 | 3 | 5 | 28 | 27 | 16 |
| Write the repair | 32 | 44 | 30 | 365 | 316, and the export | 15 |
| `verify` | 77 | 67 | 40 | 651 | 692, and the export | 70 |
| Restore the dump | 46 | 12 | 8 | 100 | 260 | 35 |
| Apply the repair | 7 | 10 | 8 | 167 | 128 | 25 |
| **The databases are repaired** | **194** | **143** | **127** | **1,525** | | **194** |
| Start the control plane | 276 | 265 | Not run | Not run | | |
| Restart the daemons, `server create` | 59 | Void | | | | |
| **The whole** | **529** | | | | | |

Every run's databases agreed with the estate. The seeds were 434964, 437813, 438580 and 436586. A loaded its dumps with `mariadb`.
With 40 hypervisors, from a standby, the whole took 72 s, of which 55 were OpenStack's.

Larkspur had 120,000 VMs, 316,693 ports and 2,016,519 addresses. Its dump has 10.5 million rows in 2.6 GB, OVN's copy 468 MB, and the repair 741,000 statements in 239 MB.
The repair took about 8 GiB of memory, and `verify` 9 GB of disk. The run predates the last two fixes below. Its first `verify` was refused, after 169 s that are not counted,
and the last three phases and the check were then started by hand in the same lab.

**The floors** are estimates for 8 cores. Unpacking the dump takes 5.2 CPU s, reading the export with Arrow 2.6, and decoding OVN's copy 2.7. ovsdb-server needs 16 s on its one
thread to write its rows out. MariaDB needs 217 CPU s to load the dump, or 21 µs a row, and the repair changes over a million rows in one transaction.
If OVN is read once and both servers are loaded while the agents report, the floors overlap to about 100 s.

## neutron's own start

Each API worker reads both OVN databases before it answers. py-spy found the cause at a tenth, with one worker: 99% of 945 samples of the northbound read,
and 69% of 1,204 later ones, were in `OvnIdlDistributedLock.notify`. For each row that the hash ring gives to this worker, it does two costly things, about half each:

- It writes its heartbeat to MariaDB, with a new admin context that looks at the policy files. It means to do so every 15 s, but takes the last heartbeat's time from a cache that
  it renews every 60 s. So for 45 s or more of each minute it writes once for every row. 2026.2's source has the same test.
- For a row that matches an event, it spells the whole row for a debug message that is not logged, and copies it.

Nothing in the restored data provokes this. The dump's ring rows are too old to count, and that path reads no revision or status. Our lab made it worse: with one worker, every row is that worker's.

| API workers | Start of the control plane, s | neutron's CPU, s | ovsdb-server's CPU, s |
| --- | --- | --- | --- |
| 1 | 210 | 365 | 7 |
| **8** | 97 | 524 | 24 |

Each is one run at a tenth, at a load average of about 60. The benchmark now has eight, which is nearer to a real site. That corrects the measurement, and is no gain of Rollcall's.
What remains does not divide: every worker parses every row in Python, and ovsdb-server writes each its copy on one thread. In proportion Larkspur needs about 15 minutes, and 8 GB for each worker.

Two ways around it were rejected. Ring rows for workers that do not exist would take most rows away, and lose their events. Starting neutron before the repair is applied is what the hold forbids.

It then sets every port's status anew, at 5 to 15 a second for each worker, and a new port's `vif-plugged` waits its turn. With 958 ports the first create took 86 s.
For 300,000 that is 5 to 17 hours, divided by the workers. The manual says to turn nova's wait off meanwhile.

## The hand-back

The benchmark used to restart the daemons itself. It now runs the checklist's `handback`, but with `--watch 0`. By default each batch is watched for 660 s,
and the storage nodes come first. A tenth has three batches of those, so **by default its first hypervisor is released after 33 minutes**, and has passed after 44.
The watch is a guard, and stays.

## What was wrong

- [Every address also read `reserved` in every subnet](bugs/relay-answers-late.md).
- [`verify` was refused because OVN paused](bugs/ovn-pauses-at-the-export.md).
- [Each router walked every port](bugs/each-router-walks-every-port.md), for 57 s in all.

## The first list of what to remove

Gains are estimates for Larkspur, and overlap. By its profile, `verify` spent 72 s on the export, 16 on reading it, 61 on OVN's copy, 168 on loading, 223 on applying,
63 on dumping and reading back, and 16 on comparing.

| | Change | Gain |
| --- | --- | --- |
| 1 | Keep neutron's start off the path. Let its workers read OVN while they cannot write to it, or mend its start upstream. This needs a design, since the hold exists to stop them | Tens of minutes |
| 2 | Write the repair as sets: one INSERT for many rows, and one UPDATE for the 89,790 safe values. It is applied twice | 300 s |
| 3 | Restore and repair once: verify on the real server under the hold, or load both servers while the repair is written | 270 s |
| 4 | Export in columns what the store's `unshown` and `_extras` now spell row by row. With OVN's 2,000,000 witnessed addresses an export takes 70 to 80 s, and there are two | 130 s |
| 5 | Read the export, the dump and OVN's copy side by side and in columns, and build objects only for what differs | 250 s |
| 6 | Start the `ovn` agent first, and let it read the copy instead of asking for 500 ports at a time. A standby avoids this wait | 120 s |
| 7 | Size the scratch server's pool and log by the dump. With 2 GiB it loaded and applied in 391 s, and the real one with 8 GiB in 267, though under other loads | Up to 120 s |
| 8 | Read back only the wanted columns from the scratch server | 45 s |

Small changes are not enough. experiments/lean-repair tried each by itself at a tenth, in turns, and each gave the same script.

| Change | Repair, s | `verify`, s |
| --- | --- | --- |
| None | 18.6, 22.9, 20.3 | 33.2, 33.6, 34.2 |
| No garbage collector | 18.0, 15.9, 17.4 | 32.0, 34.5, 33.9 |
| Cached ranges | 17.6, 17.1, 19.9 | |
| Dump only the wanted tables | | 30.4, 65.2, 33.3 |
| Read OVN's copy on a thread during the load | | 33.3, 34.9, 34.7 |

## Overlapping the phases

The two loads need only the dump, so nobody need wait for them. No guard changed: the real server gets only a verified script, and has no database under a true name until then.

| Change | Input | Before, s | After, s |
| --- | --- | --- | --- |
| `restore --aside` loads under other names from the first minute, and step 7 renames the tables | Larkspur, once | 100 | 1.1 |
| The scratch server's pool and log follow the dump's size. Timed with 10 GiB and 2 GiB, against 2 GiB and 96 MiB | Larkspur, load and apply, once | 108 + 155 | 85 + 140 |
| Only the compared tables are dumped, side by side | A tenth | 2.4, 2.6, 2.8 | 0.6, 0.5, 0.7 |
| `verify` reads the export and OVN's copy while another process loads and applies. This row includes the last two | A tenth | 53.5, 27.0, 36.6 | 31.8, 22.1, 27.9 |
| `export --verify` loads the scratch server while the repair is written | A tenth, the wait after the writing | 31.8, 22.1, 27.9 | 18.1, 11.5, 13.0 |
| OVN is copied while the dump is converted. An outdated copy is refused, as before | Larkspur | 28 | No wait |

Runs in threes took turns, on saved inputs, at load averages of 40 to 150. All nine verifications wrote the same `verified.sql` and differences.

One whole run of Larkspur followed, at be1918c1 with seed 504, and its databases agreed with the estate. It also has the repair in sets and the faster export.
**It had 23 shared cores, where the first had 8.** That favours it: the `ovn` agent's code was the same, and its phase fell from 149 s to 94.

| Phase | First, s | Now, s |
| --- | --- | --- |
| Convert | 22 | 19 |
| Start the store, enrol, `doctor` | 28 | 16 |
| Rebuild, until every host is read | 149 | 94 |
| Confirm and hold | 15 | 7 |
| Copy OVN, write the repair and verify it | 1,044 | 263 |
| Restore the dump | 100 | 1 |
| Apply the repair | 167 | 52 |
| **The databases are repaired** | **1,525** | **451** |

What is left in a row is writing the repair, applying it twice, and reading the result back. Each application is one transaction, so one of MariaDB's threads.

| Not chosen | Why |
| --- | --- |
| Export once | The second export finds what changed while the repair was written. It is now taken while the script is tried |
| Restore early under the true names | A neutron server or conductor that is not yet held would act on the stale rows |
| Verify on the real server | It would get a script that nobody has verified, and a refusal would cost a new restore |

## What failed

- Sizing the scratch server was guessed to gain up to 120 s, and gained 38. It already skipped every sync.
- A file for each dumped table made reading back slower, 5.5 s for 2.3, since the reader starts its workers anew for each. They are joined.
- A starting MariaDB deletes every `#sql` file in its temporary folder, and the scratch server shared that with other servers. One test's `mariadb-dump` failed, probably for this. It now has its own.
- The first `--aside` passed on the dump's own `USE`, which names the true database. Its rule that only tables may be defined refused that.
- One run's `server create` found no host: it came before the restarted nova-compute's first heartbeat. The benchmark now waits for that, on the clock.
- A scanning thread for each simulated host, at Larkspur's size on the busy cores, took the load average to 790, and the store stopped answering. That run was ended.
- The guess that neutron's start waited for the disk was wrong: with no sync at each commit it took 265 s instead of 276.
- Run B's create is void. The shell that had started it in the background ended during the hold, and the held nova-compute woke with a SIGHUP, as in an orphaned process group.
  Two then ran on one host. Start the benchmark in the foreground, or with `setsid`.

## The whole night

The benchmark had no watch, customer or dark host, so it left out most of what a real night waits for. It now plays them all. A simulated daemon
sends its first heartbeat 70 s after its release, as an independent tester (a model) measured of a real nova-compute on a busy machine. It does nothing else.

Three wrong assumptions of ours showed on the way:

- The check expected every stopped VM on a host that answers to be restored. Beside a dark host, one that has stopped since the dump may run there, and the repair rightly locks it.
- `openstack server create --wait` exits with 0 when the build fails. The first run therefore seemed to reach a VM, and failed only at a later `stop`. The benchmark now reads the server's status.
- We suspected that the hand-back had left the host out of the scheduler. In fact neutron had no address: with one dark host and no registrar, the repair withholds every range.
  The benchmark now declares OVN the registrar. The repair has [since stopped withholding those ranges](ranges-under-ovn.md).

One run with 4 simulated hypervisors, one of them dark, `--watch 20` and one API worker, on a busy machine, reached the first VM after 258 s and the last host after 350.
A customer meanwhile created, stopped and deleted 5 more servers, and the databases agreed with the estate. That shows only that the benchmark works. It has not run at full size or with the default watch.
