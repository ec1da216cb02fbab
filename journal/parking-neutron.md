# Parking neutron's workers while they read OVN

Each API worker takes its first read of OVN for a stream of new ports, and sets the status of its share anew, at about 80 ms a port. A new VM's `vif-plugged` waits behind that:
about 110 minutes at Larkspur's size with eight workers. The repair has already given the ports their statuses, so the sweep does nothing for us.
An independent tester (a model) showed that a worker skips whatever the hash ring gives to another member, and that this can be arranged in the table `ovn_hash_ring` alone.

This is now the way for a neutron that cannot [start early](starting-neutron-early.md).

## The ways to park

| Way | Ports swept | If the command is killed | Needs |
| --- | --- | --- | --- |
| A trigger enters each worker under its id spelt backwards. The tester's prototype | None | neutron hears nothing of OVN for ever, and the trigger parks each restart | `TRIGGER`, and `SUPER` with binary logs |
| Poll, and change each new id to capitals. The server still matches it, and Python does not | None, if the poll wins | It hears nothing until its next restart | |
| Keep each worker's row stale, beside one decoy | A minute's worth, whenever a heartbeat wins the race | It recovers | A write several times a second |
| **Thousands of decoys with a lease** | About 100 for each worker | It recovers in three minutes at most | |

Only the first and last were run. The last was chosen because neutron itself ends it: a member with no heartbeat is dropped after 120 s, or 60 in Zed, and a worker's copy of the ring lasts 60 s, or 30.
whole-recovery.md had rejected such rows, because they lose events. They do, and so does each of the other ways. That is now paid for below.

There is a decoy for each 100 ports. With tooz's own ring and eight workers:

| Decoys | To build the ring | Ports of each worker |
| --- | --- | --- |
| 317, for a tenth | 15 ms | 73 to 129 |
| 3,170, for Larkspur | 181 ms | 72 to 135 |

A worker builds it once a minute, unless its host has fewer live rows than `api_workers`. Then it does so for every row of OVN's, and decoys would make that endless. Two guards follow.
Zed's workers send a heartbeat only when they get a row, so we renew theirs with the decoys. And parking ends after 30 minutes in any case. The Zed case is from reading: the lab's reads are too short to show it.

Under 2,000 ports one worker's whole sweep takes about as long as the minute that parking costs, and most clouds have several. So those are left alone.
So is a cloud whose scheduler has a live hypervisor, as in a second run of the command, since its builds would wait in vain.

## Read in neutron

`OvnIdlDistributedLock.notify`, `HashRingManager` and `ovn_hash_ring_db` were read in Zed, 2025.1 and 2026.2, and the ring's constants and set-up in 2025.2 and 2026.1 too.

| | Zed | 2025.1 to 2026.2 |
| --- | --- | --- |
| A member lasts, a copy lasts | 60 s, 30 s | 120 s, 60 s |
| A worker's id | Random, with hyphens | From its host and its number or pid |
| Heartbeats | By the maintenance worker for its whole host, and by a worker that gets a row | By each worker, every 15 s |
| A start deletes | Its host's rows | Its host's older rows |

The decoys have a host of their own, so no start deletes them and no heartbeat keeps them. `convert` and the repair take that table's hosts for neutron's servers, and now pass over this one.
Agents' events are `GLOBAL`, and reach a parked worker.

## When to let go

Nothing in the database says that a worker has read OVN. The API's first answer says that one has read both databases. Ports are in the northbound one, which comes first, and took 57 of 94 s at a tenth.
So a worker that entered the ring later is given three quarters of the first one's time. A wrong guess costs only the rest of that worker's sweep.

**The minute after that is on the first VM's path, and is neutron's own.** Letting go at the end of the northbound read would hide it, but that moment shows only in neutron's log and sockets.
Opening hosts sooner is wrong: a port whose `up` is lost keeps its build waiting for five minutes, and then fails it. The lab showed that on 2026.2.
The first version put the wait where the hand-back asks whether the control plane has started, which a watch by the clock does not ask once it is under way. It now has a question of its own, `unready`.
That at first held back every host from the command's start. But by the clock no batch begins while a host is to be opened, so a neutron that was held would never have been released. It now holds them only while a worker runs.

## The events that are lost

They are those from OVN's copy until a minute after the decoys go: a guest that shuts down, and a router's interface or a disabled port that a customer asks for in that minute.

The operator's machine need not reach OVN, so the `ovn` source reports each port's `up` with its addresses, and the store answers `GET /v1/port-states` from a fork. A flip costs that port's rows.
Lists of the ports that are down, in a host's or a subnet's row, would have been sent whole at each flip. Asking only for changes since the repair would have missed those between the copy and the export.

neutron is at work meanwhile, and the store is a few seconds behind it. So a status is written only if the same difference, at the same revision, is seen twice, 30 s apart, and only where the revision still holds.
The rule is neutron's: `ACTIVE` needs a binding and no other block, except for a router's interface. The revision is not raised, or neutron would write the port into OVN, and the hand-back would take it for a request.
Every hand-back of a large cloud does this, so no mark has to survive an interruption.

A distributed floating IP gets its `external_mac` when its port comes up. Without it, traffic goes through the gateway, and works. Raising the floating IP's revision would have neutron's maintenance mend it,
but 2026.2's `update_floatingip` deletes the rule in one transaction and adds it in the next. That would break a running guest's traffic unasked, so the command names the address instead.
At first it printed a line for each, which at full size buried the hand-back's own lines under thousands. They now go to a file.

Not put right: `neutron:host_id` in OVN, nova's cached `active`, and a stale MAC binding for a floating IP that is made in that minute. Changes of chassis and virtual ports are lost as in any stop of neutron.

## Measured

A tenth of Larkspur, with 31,717 ports, on 4 busy cores, with two API workers and the maintenance worker, in one run. nova waited for `vif-plugged`, and a stand-in set OVN's `up` once the tap was there.

| | |
| --- | --- |
| Ports swept | 154 |
| From neutron's start to its first answer | 106 s |
| From there to the first open host | 63 s |
| `server create`, with its port `ACTIVE` | 19 s |
| From the loss | 314 s |

No unparked run was made beside it. The tester's, with eight workers, swept 46 ports a second, and its new port was not `ACTIVE` within 100 s.
tests/real/cloud/test_parked_start.py has ovn-northd and ovn-controller, and has passed on Zed and 2026.2. In one run on 2025.1 the command was killed while it parked, and neutron was then started. It missed a port's changes for 144 s after the kill, and followed at 152 s, with the decoys still in the table. The next hand-back removed them, and put the statuses right.
No run had distributed floating IPs, or several hosts of neutron's server.
