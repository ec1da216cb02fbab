"""The ledger of Rollcall 0.4.0, frozen, so that what that release and earlier ones stored can still be opened.

Their logs hold questions, such as "may this address be reserved?", and only their own rules give the answers that
clients were told. `replay` applies such a log and returns the result as a snapshot of format 4. Nothing here is ever
mended, since a mended rule would change what a stored log means. It imports nothing of `rollcall`.

| Module | Holds |
| --- | --- |
| `replay` | The only entry point |
| `ledger`, `model`, `native` | 0.4.0 (commit a0bdc81), less what a replay never calls |
| `v03` | 0.3.0 likewise. It also reads what 0.1.0 and 0.2.0 wrote |
| `from_v03` | How 0.4.0 converted that ledger to its own |
"""
