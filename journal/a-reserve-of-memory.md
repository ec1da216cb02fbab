# A reserve of memory

**Problem.** On separate machines at ten times Larkspur (10x), a store's indexing threads used 37 to 53 CPU s. On our own machine they used 13.
A store takes 6 GiB in such a storm, and 0.5.0 had found that a virtual machine's memory is dear when it is first touched. So the store
touched that much while the agents connected, and freed it. [Nobody had checked](the-rebuild-in-0.5.0.md) that freed pages stay cheap.

They do not. Such a guest reports its free pages to its host every 2 s (`/sys/module/page_reporting`), and the host takes them back. We touched and freed 2 GiB three times in a row, and again after 7 s:

| Seconds for a GiB | First | At once again | 7 s later |
| --- | --- | --- | --- |
| Huge pages | 3.25 | 0.04, 0.04 | 2.86 |
| Small pages | 0.60 | 0.48, 0.47 | 0.45 |

Small pages were cheap throughout only because that machine had run for hours, and fragments are not reported. A fresh one has none.
So the old touching gained nothing. It even raised the peak, to 9.2 GiB against 6.6, when the order came while it was under way.

## Options

| Option | Result |
| --- | --- |
| Touch the columns themselves while the agents connect | Not built. Their shape is known only with the order |
| Move touched pages into the columns with `mremap` | Not built. A column would become many mappings, which older kernels cannot grow, and Python's heap would get nothing |
| **Hold the memory, and free as much as the store has just taken** | Chosen. The kernel hands out first what was freed last |

The store holds 150 KiB for each agent, and at most a quarter of what is free. It frees a twelfth with the order, and then follows its own resident size each 20 ms.
What is left goes when the rebuild settles, or after two minutes. While there is a reserve, the large columns ask for huge pages from the start. [That had lost](row-index.md) only because those were cold.

**A wrong guess.** We first freed an eighth more than the store took, for the replica's other processes. That surplus went back to the host, and `perf` showed 3.5 CPU s of cold faults in the storm's last 3 s.

## What it gained

`benchmarks.storm` at 10x, with five replicas on a 32-core virtual machine that keeps its memory once it has touched it. So only its first run is a real disaster's. Three runs each, in turn:

| | ce45e5ba | d83357a6 |
| --- | --- | --- |
| A store's indexing threads, CPU s | 30.7 (the machine's first), 20.9, 19.3 | 17.1, 17.3, 16.5 |
| Settled, s | 20.9, 13.6, 12.5 | 13.9, 12.8, 11.9 |

The later commit also has the smaller changes of [the storm's pace](the-stores-socket.md#smaller-changes), which do not touch those threads. On warm memory the gain in time is within the noise, since the rules' thread sets it.
On separate machines those threads then used about 16 CPU s, and 10x settled in 17.2 s, against 43. That is one unchecked run, on other machines than before.

## Cost

An empty store whose agents have connected holds this memory until the order, however long that takes. A cloud with small hosts needs less than it holds. A fleet of under 870 agents has no reserve.
A rebuild from a standby, or one ordered before the agents connect, gains nothing.
