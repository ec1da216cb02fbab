# A grant rested on evidence from before the request, or was not checked again between its steps

Found by independent testers (models), parts: guards, ledger and machines.

## How it showed

- During a slow `bind` or `export`, the store came to read the VM id as live, the volume as attached, or the host as full. It
  ordered the create all the same.
- A stopped VM had just been given an RBD volume. A provision asked no other hypervisor, and attached it again. That took no fault.
- A host took an address and fell silent just before `seal`. The seal was accepted on an old round, and the address given out.

On 0.4.0 three of the six scripts passed at first, for a wrong reason. They name their VM, and such an id now needs a roll call
of every hypervisor. With a random UUID each showed its bug.

## Cause

Between steps only the address was checked again. The RBD check asked whether any hypervisor was silent, and the seal whether
all had ever answered. Neither asked whether they had answered *since*.

## Fix

Before each further order, `proofs.still_holds` checks the VM id, address, volume and host again. If one fails, the job goes back to
the planner, which refuses it or chooses anew. A volume whose exports may hide a client needs every hypervisor's answer to a call
after the request. `seal` logs a call of its own, and only answers to that count.

Tests: `tests/ledger/test_grants.py`.

## Cost

A provision with an RBD or tgt volume, and each `seal`, now wait for a roll call of the whole fleet. Requests share those calls.

The check between steps asks for no new roll call. One would narrow the gap before the create, but could not close it.
