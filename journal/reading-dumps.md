# Reading a mysqldump

The aim was Larkspur's size in 30 s and 1 GiB. Earlier trials, on a 163 MB dump, gave 5.1 s for a tokenizer in pure
Python, 19.6 s for loading a scratch MariaDB and reading it back, and 116 s for sqlglot. Only the first needs no server on
a bad night, so that was the starting point.

Then the benchmark showed what Larkspur's size really is. With real rows (a request spec is 3 kB, and each VM has 15 rows
of system metadata) the dump is **2.1 GiB**, thirteen times that trial. A tokenizer at 32 MB/s would need over a minute.

## Do not tokenize what is not wanted

mysqldump escapes every line break inside a string, so `;` at the end of a line always ends a statement. The reader cuts
statements apart there and never looks inside the tables that it does not want, which are most of the bytes. For the
others it builds one regular expression from the table's own `CREATE TABLE`, with a group for each wanted column, and
calls `findall` once a statement. Passwords are thus never even copied out.

`findall` skips what does not match, which would turn a damaged row into a missing one. So the pattern ends in a branch
that takes everything from the first bad character, and the reader refuses if that branch matched.

The first version took 31.7 s of CPU, on a machine with a load average above 1,000. A profile of a quarter of the dump
showed two surprises:

| Cost | Cause | Change |
| --- | --- | --- |
| `str.split(";\n")`, 10% | Python uses `memchr` only for one character | Find `;`, then look at the next character |
| `findall`, 22% | `[^'\\]` is a set lookup for each character; `[^']` is a plain comparison | Use the simple form for a statement with no escapes |

Both left the top of the profile. The machine was too busy to say how much each gave.

## Rows rest compressed

Addresses come before subnets in a dump, and ports before or after VMs, so nothing can be written as it is read. Two
million addresses as tuples would have come close to the memory limit alone (an estimate; it was not tried). Each
statement's rows are instead packed with MessagePack and zstd, and decoded again for each pass. The peak is under 200 MiB,
and the repair uses the same store for the 33 tables that it reads.

## Several processes

`re` holds the interpreter's lock, so threads cannot help. The reader now only cuts statements apart, 1.7 CPU seconds
for the whole dump, and six children match and pack the 728 MiB that is wanted. They also rewrite the addresses.
The tables are the same, byte for byte.

| Run alternately, at a load average of 190 to 390 | Seconds | CPU seconds | Memory, all processes |
| --- | --- | --- | --- |
| One process | 26.7, 19.2, 15.1 | 26, 19, 15 | 160 MiB |
| With children | 12.9, 10.9, 12.3 | 30, 24, 25 | 276 MiB |

The parent still spends about 8 CPU seconds, on reading, filling pipes and the smaller tables, and that is the limit now.
Turning the garbage collector off did not lower it. A first version drove each child from a thread and took 15 s, as
did handing out work in turn from one thread, which is simpler.

`multiprocessing` was not tried. A dump is also converted inside `rebuild`, which other programs call: forking them is
unsafe once they have threads, and spawning runs their script again.

## Mistakes

- Databases are recognised by their tables. `resource_providers` seemed to mean placement, but nova_api **and every nova
  cell** keep an empty one. The first repair refused a good dump because "placement" had nova's schema version.
- `--compact` was meant to be accepted. Such a dump has no closing lines, so one that is cut between two statements looks
  whole. It is refused.
