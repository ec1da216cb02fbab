# One guided command

**Problem.** An independent tester (a model) needed 25 to 36 commands and ten pages for one recovery, and nothing showed where they stood. Sealing came eighth of nine, so a host that died earlier closed all provisioning.

**Chosen.** `rollcall recover` keeps no state. Before each step it asks the store which is the first that is not done, and runs today's command for it as a child process.

| Option | For | Against |
| --- | --- | --- |
| Child processes (chosen) | It shows exactly what an operator could type. `approve` keeps its own prompt. A load runs beside the rest with no threads. A refusal's advice is true as it stands | Each command takes a start of Python, and prints its own "Next:" |
| Calling the commands' functions | No such start | Their options are typer's, and their output and exits are mixed with their work |
| A file of progress | It would remember answers | It can disagree with the store, and is on the machine that has just died |
| Progress in the ledger | The console could show it | A new kind of entry, for what the ledger can already tell |

Two answers leave no trace in the store: a declined seal, and going on with items in the queue. They are asked again after an interruption, until provisioning is closed.

**A script's yes.** `--yes` for everything would give a person's word for them. So the three answers about a list are its length, as `approve --count` has it, and a stale one is refused.

**After the end** the store stands by, as it did before the loss, so a repeat could fence a healthy cloud. While the store says that a hand-back is `done`, the command does nothing. After the next backup it asks `lost` again.

**What failed.** The first draft called the roll after the hold, to refresh the queue. That has every agent read its whole machine, which the export does anyway, and the hold's outcome already comes with a report.

## Seen from elsewhere

The console could not follow a night, and a machine that died between the repair and the release took the only verdict with it. So the option that lost above came back, in a weaker form.

- **The ledger shows what it can:** the fence, the hold, the roster, the closing and the release. So a recovery by hand is followed too.
- **`recover` notes the rest,** such as the question that it waits on. No decision reads a note, and `recover` goes on if one fails. A note yields to the ledger once that shows a later step, and lapses with its generation.
  A command that is killed cannot say so, and the console then shows only when it last spoke. A heartbeat would say more, but each is a line in the audit log.
- **The store keeps the signed verdict,** and the two small files that go with it. Another machine uses it only if the database shows that repair's stamp. Otherwise it writes a new repair, so the script itself need not be kept.
  The options are not kept: a URL may have a password, and a script's path from the store would be run on another operator's machine.

**The order.** The hold now comes before the list of hosts, which a person may check for many minutes while the old daemons run free. That question is asked while the plan runs.

**The time left** is a sum over the batches to come, by the function that sizes the real ones. Each takes what its lane's last watch took, or at first the manual's figures. On the simulated desk it is within 20 s at every moment of a release by the clock.
The repair's time is that of the last rehearsal. A person's steps have no figure, and nor has OpenStack's own start.

**Findings beside a dark host.** With tables, `compare` always finds that host's things `unknown`, and the operator had to copy lines to a file. `recover` now compares first, and asks if all that is left is `unknown`. It signs for exactly those lines.
Any other finding can be mended, so it is never offered. That costs one more comparison.
