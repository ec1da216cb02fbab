# How is a lost request's VM known once it has changed?

## Problem

Under [eras](eras.md), a request that the store has lost was recognised only by its port. But owners replace ports and detach volumes. Independent testers (models) found three results:

- Its id, [sent again with another `vm`](bugs/lost-request-with-other-terms.md), made a second VM.
- A new store refused a chosen id with `vm-exists`, although the store that it replaced had made that VM for that id.
- A request whose VM had [lost its volume](bugs/lost-vm-without-its-volume.md) stayed `uncertain`.

## Options

| Option | Why, or why not |
| --- | --- |
| Derive every VM's id from its request id | Callers name their VMs, and 0.4.0's manual tells them to |
| Keep a list of creates at each agent | It stays behind when the VM moves, and goes with the agent's disk |
| Put the request id in the VM's row | Ids are long and may be private, and the terms would need a second field |
| **Put the first port and address in the VM's row** | Chosen. The port's id already has a mark of the request id and a hash of the terms. With the address, the row holds the whole answer |

The attribute is `made_with`. It needed no code in any machine: libvirt already keeps an order's rows in the domain's metadata, which migrates with it,
and a script must print the rows that it was given. One that drops the field works as before, since the agent compares rows without it.

A new store also looks for the request's own port and mark in its backup, which may be the old store's export. It does not search the backup for other terms.

## What the mark does not show

**That the create ended.** A script may start a VM and then fail to attach its volume, which looks just like a later detach. So a changed VM is `created` only on a host
that says `starts=last`. libvirt does. Elsewhere the request is `uncertain`, and is never refused, lapsed or made again.

**That an unmarked VM is another's.** We first meant hosts to declare that they keep marks. But a manager that adopts a VM writes its definition anew, as nova does at a hard reboot,
so no host can promise it. An unmarked VM is another's only if it is older than the request could be.

For a chosen id, nothing used to be old enough, since a replaced store might have served it. So one that named any VM newer than the backup stayed `uncertain` after the first power cut.
Now a VM that the rebuild's own era saw is another's unless a mark says otherwise. That is the answer which that era would have given.

## A random UUID under a new request id

After a restore, a caller could have its VM made again beside a silent host, by asking under a new id. To wait after every cold start would let a power cut and a dark rack
stop all callers that name their VMs. So the store waits only once a loss is *known*, by `snapshot restore` or an agent's objection, and only until every hypervisor has answered once.
A first rebuild never waits, and nor does a derived VM id. A restore that nobody notices still leaves this to the caller's word.

## Tests

`tests/ledger/test_marked_vms.py` and `test_after_a_snapshot.py`, and on libvirt `tests/real/machines/test_created_vms_later.py`.
In three of ten `restores` seeds, owners now replace new VMs' ports and detach their volumes. Every survey checks that no living VM's request id passes for unused.
Rivals also name derived VM ids on silent hosts, and random ones after a known loss.
