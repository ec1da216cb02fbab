# Timing the whole recovery

The headline of 2.9 s runs from the operator's order until the rebuild has settled. The operator waits from the loss until the first new VM.
`python -m benchmarks.recovery` times that, by the commands of docs/openstack.md, and compares the restored databases with the estate.

**At Larkspur's size the repaired databases take 25 minutes, against a floor of about 3. Starting neutron comes on top, and is probably the larger part.**
The goals of 10 minutes, and 3 from a standby, are missed. No run at that size has gone on to a new VM.

## What is real

MariaDB, both OVN databases, OpenStack 2025.1, three replicas, the bundle, every agent's code, the `ovn` source and its relay are real, and so are two hypervisors.
The estate's rows are patterned on a real dump's. On the other hosts libvirt, Ceph and the old daemons are made up, and the agent's own code turns their XML into rows.

- The simulated hosts describe their domains off the clock, ask the relay every 30 s, and do not copy or unpack the bundle.
- ovn-northd and ovn-controller are stopped, and the southbound database has no flows for the estate. So the new VM runs, but its port is not wired.
- neutron has one API worker. The new VM is sent to a real hypervisor by name, which has `vif_plugging_timeout = 0`.
- There is one flavor, one image, one cell, IPv4 only, no deleted rows, no conflict and no dark host. The operator needs no time to read or type.

## Figures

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

Neither of these depends on Rollcall. They follow any start of all of neutron's workers.

- Each worker reads both OVN databases before it answers. At a tenth that took over four minutes, and up to 1 GB a process. One look at its stack found it writing to MariaDB,
  and by its source it may renew its heartbeat once for each row. In proportion Larkspur needs 45 minutes and 18 GB more, which this machine could not spare.
- It then sets every port's status anew, at 5 to 15 a second here, and a new port's `vif-plugged` waits its turn. With 958 ports the first create took 86 s.
  For 300,000 that is 5 to 17 hours, divided by the workers. The manual now says to turn nova's wait off meanwhile.

## What was wrong

- [Every address also read `reserved` in every subnet](bugs/relay-answers-late.md).
- [`verify` was refused because OVN paused](bugs/ovn-pauses-at-the-export.md).
- [Each router walked every port](bugs/each-router-walks-every-port.md), for 57 s in all.

## What to remove, in order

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

## What failed

- A scanning thread for each simulated host, at Larkspur's size on the busy cores, took the load average to 790, and the store stopped answering. That run was ended.
- The guess that neutron's start waited for the disk was wrong: with no sync at each commit it took 265 s instead of 276.
- Run B's create is void. The shell that had started it in the background ended during the hold, and the held nova-compute woke with a SIGHUP, as in an orphaned process group.
  Two then ran on one host. Start the benchmark in the foreground, or with `setsid`.
