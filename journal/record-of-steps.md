# A host shows that it still knows its queue

## Problem

A script may take an order, end, and carry it out later. If the store is then restored, only the host knows of it. The store had to guess whether the host still did,
from the session in which its memory began and from the ctime of its key. [Three cases slipped through](bugs/forgetful-host-is-missed.md), and [a new store could not guess at all](bugs/every-record-of-a-step-is-lost.md).
Each wrong guess the other way asked a person for `abandon HOST`.

The simulator could not show any of this. Its emptied disks always changed the key's time, which was the very sign that the store read, and no random action landed late.

## Options

| Option | Result |
| --- | --- |
| The memory names the era in which it began | It mends only the case of two restores |
| Doubt each host whose key was written since its last report | `rsync` skips a key that is the same, so it misses both folders being put back |
| Compare a copy's mtime with its ctime | `cp` without `-p` makes them equal, and a rename after a slow sync makes them differ |
| Require every script to print its queue | Every script that follows the manual would stop working |
| **A record with a name, sealed by its ctime** | Chosen |
| **The machine lists its queue, where it can** | Chosen too, since only that helps a new store after a reboot |

## Design

**The record** has a copy in `state`, in `credentials` and in `/run`. Beside each is an empty file whose name has the record's random name and the copy's ctime.
An agent that finds no copy which fits its seal draws a new name. The hello has the name. The store doubts a host whose last report is from before a cold start, and had another name.
No position in any history is compared. A copy that cannot be updated is unsealed, and if that fails too, the step does not begin.

The copy in `/run` is new. It covers an agent that is installed afresh at the same path for a new store, which is the likeliest way to lose both folders.

**The queue.** A script may print `queued`. libvirt's only late actions are a detach and an unplug, which wait for the guest, and each is noted in the live metadata before the guest is asked.
The agent adds what its record lacks, and says in its report that the machine has spoken. Such a host is not doubted, if its last report said the same and it is on the same board.
An action that broke off is no longer taken for failed while the queue lists it.

The sources for dnsmasq and Ceph act within the agent, so their queue is always empty. Those for OVN and tgt claim nothing, since a request that timed out may still be in their daemon's socket.

## What it gains and costs

These are the same 24 simulated stories of restores and lost disks (`python -m tests.sim.mass PROFILE 100 24`).

| Profile | Scripts print `queued` | Plain requests not granted | Of those, waiting for `abandon HOST` |
| --- | --- | --- | --- |
| `restores` | None | 66 of 144 (46%) | 45 |
| `queued` | All | 44 of 135 (33%) | 0 |

The guess had been that `queued` would end all of those 45. It does, but many of the same requests then meet the next doubt: an agent that has restarted with no journal is unsure for its `gap_s`. That refuses 25, against 6 before.

- An agent's first start writes six empty files, with no sync. A step writes one more copy, in memory. A report grows by a byte.
- If `credentials` becomes read-only after an agent has run there, steps fail with `cannot-save` until it is writable again.
- A `chown` or a backup that resets access times unseals a copy. So each save looks at three ctimes, and seals again. A site's power cut within that minute asks needlessly for `abandon HOST`.
- If a guest releases a card late, and the same card is plugged in again during that run, the unplug reads as pending again. A restart of the VM ends that.
- The old guess stays for a host whose last report is from 0.6.0 or earlier, and so that such logs replay.

## What is left

A host whose script does not print `queued` can still forget unseen. Either the store is new, or from before that host obeyed, and the host has lost both folders and rebooted.
Or the host has rebooted on a disk that went back whole, or on folders that were moved away and back, which keeps each ctime.

## Tests

tests/agent/test_record_files.py tries all 64 fates of the three folders on real files. In the simulator, `swap_disk` now says which folders are lost, and the product's own rule names the record.
The profile `late` lets 40% of scripts' creates, bindings and exports land up to 15 s late. With a record that never changes its name, seed 17 makes a VM for a lapsed request. The profile also found [a flaw in a lapse's evidence](bugs/lapse-omits-a-queued-binding.md).
