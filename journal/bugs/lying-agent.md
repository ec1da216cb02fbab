# An agent that lies can invent conflicts

**Found by** a model that listed the known bugs. Partly fixed.

**Conflicts and silent hosts cannot be fixed.** A false report of another host's VM is, byte for byte, the true report of a duplicate, which promise 4 says must read `unknown`.
The same holds for a cable to a host that never answers. Revoke and retire the liar.

**Fixed: memory.** A gateway limited each report and each host's rate, but not a host's total. Now the ledger counts the unpacked bytes that each host sends:
rows, departures, the names in them, notes, pending steps and refusals. Past 1 GiB it saves no more, and the host reads `blind`. A signature or a backup starts the count anew.
Counting the rows that a host holds would have missed wide rows, names that came and went, and the audit log.

**Cost.** An honest host that reports so much between two signatures is blind until `epoch renew`. A standby's nightly backup gives a liar another GiB too,
and a refused report still passes through the log.

**Still open: an honest host's churn counts too,** though the store forgets old rows. It costs time and a signature, and gives no wrong answer.
In one process, a VM with a port and an address that came and went cost 436 bytes, so a host is blind after 2.5 million such. Wide rows that often change get there much sooner.

| Option | Outcome |
| --- | --- |
| Give back a row's text when the store forgets it | Measured over 500 VMs: 32% came back. The rest is mostly blocks' headers, and departures that repeat a row. To give back more would let a liar earn bytes |
| Count anew what the store has of the host | Reasoned. The store [keeps subnets' ids](subnet-ids-are-kept.md) after their rows have gone, so a liar would have no bound. And wide rows do stay, until 100,000 others have ended |
| Start anew each day | Reasoned. A liar would have no bound |

**Test.** tests/ledger/test_misplaced_trust.py, in one process, with a small limit. The conflict and the honest host are expected failures.
