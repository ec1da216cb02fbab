# Two faults around rows that history lacks

**Fixed.** Neither needs a standby, but a standby sweeps its history every night and lives through many restarts.

**Found by** the simulator's mix `standby`, in 3 of its first 118 seeds. Two more met [a retold state](retold-state-goes-backwards.md) and [a trimmed attachment](trimmed-attachment-stays-moving.md).

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 90, 111 | A VM that came back to its host and was deleted went from `unconfirmed` to `moving` | Of a host's deletions the sweep kept one. That was of the state `migrating-in`, which may be an aborted copy | It keeps one for each state |
| 110 | A read went back from `running` to `migrating-in` | The machine remembered the arrival but not the end. A restarted agent told of the older state, which the store had dropped | The agent leaves out states that came before the one which the store holds |

A first fix for 110 had the store go by the order of the agent's rows. It did nothing, since the later row was not among them.

**Tests.** `tests/ledger/test_after_a_sweep.py` and `tests/sim/test_standby.py`. Each failed without its fix.
