# Small differences between the manual and the program

**Found by** an independent tester (a model), part: the operator's tools and the clients. Each was seen once on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An expired client still decided on its open connection | Expiry was checked only at the handshake | The API checks it on each request |
| With expired replicas, the CLI spoke of another CA | One message for every failed verification | It names the expiry |
| zsh expanded a printed id such as `=ls` | `shlex` quotes for POSIX shells only | `for_shell` quotes it |
| A repeated `retire` said "Not known" | A retired host is not in the topology | It says "Already retired". The code and exit status stay |
| `get` of an unknown id of over 1,024 characters exited with 2 | Its hint searched for the id | No search for such an id |
| A bad gateway, pool or roster row got 409 | The ledger remembers a failure's code, but not its kind | `bad-input` gets 400, and so exit code 2 |
| The cursor `start%0A` got 503 | A pattern's `$` matches before a line break | 400 |
| `attest` of 2 million unknown hosts held up every replica | The list had no limit | At most 200,000 names |
| `subnet add` took `*` and `fe80::%eth0/64`, which broke the PostgreSQL export | No check | Refused before the log |
| A roster's attribute `""` or `" host"` made the export no backup | No check | Refused before the log |
| No note for a space in `network`, or a no-break space | Not looked for | Noted |
| Files with byte-order marks could not be joined | The second header did not equal the first | It is taken for a repeat |
| `apply` said that a plan approved by 0.3.0 was changed | Approvals have more fields now | It says to draft the plan again |

**Tests.** `tests/outsider/test_manual_and_program.py`, and `test_expiry_stops_an_open_connection` in `tests/api/test_access.py`.
The two messages about expired replicas and old plans have none.

**Cost.** No format changes. The new checks come before the log, so a subnet or attribute that a store has already taken stays.

**Where only the manual changed.** Links of agents, gateways and replicas check expiry only when they are made. An agent takes up a renewed
certificate when it is restarted, reads `silent` while it cannot connect, and nothing warns of its expiry. `status` cannot tell an expired replica
from a dead one. 0.3.0's `diff` cannot read the change `lost`, and the changelog says to upgrade clients.
