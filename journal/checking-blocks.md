# Checking a report's blocks in C

**Problem.** A gateway checks every block before it reaches the log, since every replica will apply it. In Python that
took 2.8 CPU seconds for Larkspur's 4,200 reports, on the path from the order to settled. The floor is decompressing
them: 0.25 s.

**What was built.** `screen/kernel.c` walks the rows once. Python tells it, for each column, whether it must be filled,
must be the reporting host, or has a spelling to keep. It knows only what a plain IP address looks like. Every other
value with a spelling is handed back, once for each block, and goes through the same functions as before, behind a cache.
The C refuses nothing: on any doubt the Python check runs, so codes and messages have one source.

| CPU seconds, one run on a busy machine, seed 7 | Decompress only | Python | C |
| --- | --- | --- | --- |
| 4,200 reports | 0.25 | 2.79 | 0.55 |
| The backup's 24 blocks | 0.18 | 1.97 | 0.21 |

None of those blocks needed the Python check. Reports are at 2.2 times their floor and the backup at 1.2, so the rest
is the Python around each small block. We did not teach the C numbers, ranges and lists of words: that would have put the
rules in two languages, for a few values a block.

**Is it as strict?** `tests/agent/test_screen.py` gives both checks good blocks, blocks with one odd value, and blocks
with damaged bytes, and wants the same extent or the same refusal. It also tries every pattern of up to nine empty, zero
and other IPv6 groups. 60,000 blocks agreed under the address and undefined-behaviour sanitizers, 25,177 of them good.
The one surprise was harmless: the C passes `a:0:a:0:a:a::`, which is canonical, and which the older pattern left to
`inet_ntop`.
