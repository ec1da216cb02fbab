# A simulator that can object to lost history

**Problem.** An independent reviewer (a model) switched off six rules for lost history together, and all 40 `restores` seeds passed. Scripted
tests failed, but they cover only known stories. And nothing said what must be true of a whole `State`.

## Why the seeds were blind

`restores` never gives the operator's word on a host and takes it back, and never copies the store before the rebuild. More faults at random would
not help: the harm needs six steps in order. A host is written off, the store is copied, the host returns, it gets a VM, the store goes back, and
another caller asks for what that VM has. So the story `returns` keeps that order and draws everything else: the word, which hosts are away, which
agents forget, and when the epoch is advanced.

| Rule switched off | Of seeds 0 to 29, those that break a promise only without it |
| --- | --- |
| A word is suspended at a cold start | 7 |
| A host that is back waits for a guarantor | 7 |
| A copy from before the rebuild asks a majority | 4 |

A request in a subnet of the cloud needs its other hosts' answers, so it is refused while they are away, and the dangerous VM would never be made.
The story therefore uses a range that the operator has just added.

## What the first draft asked for wrongly

It failed with every rule on, in 9 of 150 seeds. None was the product's fault.

| Seeds | What happened | Change to the story |
| --- | --- | --- |
| 14 | The copy was from before the rebuild, every other agent lost its disk, and a caller used its UUID again | No record of the first VM was left within reach, so this is a new store's first rebuild. The caller then reuses no random UUID |
| 102, 118 | The same with no backup, and so no list of hosts. Only the dark host had heard of the rebuild | The same. Both rest on the assumption that a caller's UUID is new |
| 44 and five more | A retired host came back, was given nothing, and went away again. The oracle did not know that the copy's word on it was true | The story says so, but only if the host is empty |

We first left out those cases whole. An independent tester (a model) pointed out that this dropped addresses and derived ids too, which the assumption does not cover.

## The invariants

`facts/check.py` has fifteen, one function each. `Desk` checks them after every entry of a small cloud, and the simulator after every committed entry.
We expected the ledger's 3,769 tests to break some, and to learn from that. None did. A test plants one flaw for each, and sees that it alone objects.

They are of the stored state alone. Whether the indexes agree with it is left to the comparison of replicas that restart from snapshots.

The state of lost history is still written from several files. Gathering it under one owner is yet to do.
