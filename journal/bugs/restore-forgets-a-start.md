# A restore forgets an uncertain start

**Open.** Two copies of a VM can run, and write to one volume. Found by reading, then reproduced in process as far as the second order.

**How it shows.** A `start` times out, and its plan ends with `step-uncertain`. The store is restored from a copy made before that, and its epoch is advanced.
The VM still reads stopped, so an operator can sign the start of a rival copy, and the store sends it. The first start may yet take effect.

**Cause.** Only the plan's run records the doubt, which `rules/grants/starts.py` reads. An agent does not tell again of an outcome that the store has saved.
It does object to the restored store, but so does every agent that remembers a later position.

| Option, neither of them built | Why not |
| --- | --- |
| After a restore, doubt every stopped rival | Only running or deleting it would end that, so no stop of a duplicate could be undone |
| The agent keeps the start on its disk until the VM runs or goes, and tells each session | The likely fix. It changes the agent's memory, its reports and the snapshot |

**Test.** The restore in `tests/ledger/test_restore_forgets_a_start.py` is expected to fail. A power cut keeps the record, and passes.
