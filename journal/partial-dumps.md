# Dumps that lack rows, have a copy in them, or come packed

## The problem

An independent tester (a model) made a dump with `--where='1 limit 2'`. It ends as a whole one does, and converted in silence to 2 of
the cloud's 7 VMs. The addresses and volumes of the other five were then not held back. The same tester found that a copy of nova, `nova_old`, in a dump
of all databases made the repair leave out 4 of 10 running VMs, and that a tar archive of a dump got the advice to delete its first line.

## Rows that are missing

Real databases contradict themselves too. nova_api keeps mappings of VMs that were archived years ago, neutron keeps the ports of VMs whose
deletion failed, and a dump without one transaction sees a port in one table and not in the next. A check that refuses those takes away the only backup.

Our first guess was that checking references would be enough. We loaded the sample cloud into MariaDB 10.11, and dumped it with limits of 1 to 8 and 12,
with `--skip-comments`. **None of the nine was refused.** The first rows of related tables mostly belong together, so at most two ids dangled,
as many as a healthy cloud may have. So there are three signs, and each covers what the others miss.

| Sign | Catches | Misses |
| --- | --- | --- |
| The tool's own `-- WHERE:` comment | Any filter | `--skip-comments` |
| The table of VMs, ports, addresses or volumes is among the longest, with three or more that we do not read. OpenStack keeps several rows for each of those, so a whole dump never looks so | All nine limits | A filter that is no limit |
| References that dangle: over 1% where a foreign key binds the tables, over half between services, and three or more in all | One table that is cut, or dumps of different times | Two rows or fewer; a filter that drops a project from every table alike |

A VM that neutron *and* nova_api still have counts as bound by a key: stale mappings and leaked ports are seldom of the same VM. The shares are a
judgement. We had no dump of a large cloud in production to measure them on, so `--unchecked` takes a dump that fails them, and whatever is let pass
gets a note with its count. The repair heeds the first two signs, and has no such option.

## Copies

Two of nova's databases that share a VM or a hypervisor are a cell and its copy, unless `cell_mappings` names both, as during a move between cells.
The one that it names is kept. If it names neither, the dump is refused. We did not drop every database that no mapping names: a cell that was restored under
another name would lose its hosts, and nobody would wait for them.

## Packing

The first bytes choose gzip, bzip2, xz or zstd. `zstandard`'s stream reader ends without an error in a frame that is cut off, so Arrow's is used. `tarfile`
likewise takes a missing or damaged header for the end of the archive, which would drop a whole cell, so the closing zeros are checked.
A member is passed over only if it is text with no sign of a dump, such as a list of grants.

What `mariadb-backup` writes is InnoDB's own files, which only a server can read. It is named for what it is, with four steps to a dump. We
ran those steps on a real stream of the sample cloud, and the dump gave all 7 VMs.

## Cost in availability

None for the sample cloud. A dump that was filtered on purpose needs one more option as a backup, and cannot be repaired.
