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

**Not built.** It does not estimate the whole time left, and the console does not show its steps.
