# Exporting and reading rows that each have their own attributes

[The whole recovery](whole-recovery.md) waited 70 to 80 s for each export, and 141 s for the first read of OVN. Generated estates had hidden both:
their rows share a few sets of attributes, and their ports have one address.

Old and new ran alternately, in one process each, on a shared machine. The export and OVN are a tenth of that recovery's estate, and the list is Larkspur's.
The changes were tuned on these same inputs.

| Seconds | Before | After |
| --- | --- | --- |
| The store's export, CPU | 4.24, 4.35, 4.37 | 0.87, 0.82, 0.92 |
| Fetching OVN's ports, elapsed | 3.6, 4.0, 3.8 | 3.2, 3.3, 3.3 |
| Making rows of them, CPU | 3.98, 3.74, 4.29 | 1.67, 1.65, 1.84 |
| Every page of the list of VMs, the store's CPU | 2.11, 2.08, 1.90 | 1.45, 1.44, 1.34 |

**The export** unpacks attributes in Arrow. What the backup fills in depends only on which names and blanks a row has, and on `unseen`, so Python works out one example of each such shape.
The manifest finds each distinct text once, and spells out only the rows that pass a test of it. The two were timed only together.

**OVN**, one run each. Parsing one mask for each range cut the rows' CPU from 5.2 to 3.6 s. Packing attributes once for each port cut it to 2.0.
Asking for the next 500 ports before taking in the last cut the fetch from 4.3 to 3.4 s, of which the server's one thread needs 3.0. That is now the limit.
The guess that portions were the main cost was wrong. They stay, since [one large reply stalls the server's other clients](reading-ovn.md).

**Missed.** A list still makes a Python object for each row in one process, so 4 s at ten times Larkspur needs pages written from columns.
The export with mass conflicts was not mended: one run under a profiler was ended after 60 s. Its manifest judges each address in conflict by itself.

**A wrong answer.** A new test compares each exported row with a read of it, and the old code failed it too. Addresses with equal attributes counted as alike, whether or not
the backup had a port for them. So one whose agent cannot see its port could be exported with the wrong one. Blanks now tell rows apart in every table.
