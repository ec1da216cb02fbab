# Fencing tokens and leases in the agent

## The problem

After the database is lost there may be two controllers: ours, and an old one that trusts its backup. The old one has
valid certificates, and a rack that is cut off from us may be connected to it. It must get nothing done.

## What was read

These were read as excerpts, after the first version of the guards was written, to check it against them.

- The fencing token passage of *Designing Data-Intensive Applications*, and
  [systems.lepei.co on leases and tokens](https://systems.lepei.co/foundations/leases-fencing-tokens). The resource
  must check the token. Checking a lease just before writing is not enough, as a pause can fall in between. A holder
  should end its lease a little before the grantor does.
- [Jepsen on etcd 3.4.3](https://jepsen.io/blog/2020-01-30-etcd-3.4.3): locks built on leases cannot give mutual
  exclusion in an asynchronous network.
- [A summary of Chubby](https://devmahmud.github.io/distributed-systems-field-guide/docs/chubby/sessions-and-events):
  all of a client's rights hang on one session, and a failover extends leases where it might have ended them.

## What that means here

**No answer rests on the lease.** The agent checks it on arrival and again just before acting, but it can still be
paused after the check. What protects the store is order: scans and actions share one queue, so the first scan of a new
session comes after every action of the old one. The lease only bounds how long a cut-off store can start new work.

**A token alone is too weak.** It works once the resource has seen the newer one, and a dark rack has not. It also
assumes that the counter survives, and ours died with the database. So the operator signs the generation, and the agent
also remembers a log position that a restored store lacks.

**Leases are counted from the holder's own stamp.** The agent sends its clock, and the gateway answers with that stamp
and 95% of what is left of its own lease. Delay can only shorten the result, and no two clocks are compared. Both use
the clock that keeps running during suspend.

## Cases that needed a decision

- **The position moves between Hello and Welcome.** With two links, the real session advances the position while a
  rival's answer is on its way, so its proof is of an older one. Declining would be wrong: `continuity` tells our own
  store that it was rolled back, and it stops provisioning. The agent accepts only a later index under the same nonce,
  and otherwise asks again.
- **An empty disk meets the zombie first.** Remembering that generation would make the zombie the known store. So such
  a session is remembered nowhere and ends no other session. What it acknowledges is still kept for the real store.
- **A signature from the future** is as stale as an old one. An agent whose clock says 1970 would otherwise trust all.
- **A create is a way to change live things** if its rows may name any VM or port. Every row must belong to the new VM,
  and a bind may not name a local port. For approved actions the target comes from the signed rows, not from the order.
- **A hypervisor cannot see whether a volume is multi-attach.** It refuses a second local attachment unless the order
  quotes the volume's row.
- **An action that breaks off half way** has no true outcome: "failed" promises that nothing changed. The agent gives
  none and asks for a new session, whose baseline shows what is there.
- **A restart can skip the fsync.** A process that dies between write and sync leaves a generation that its successor
  reads and believes to be on disk. The first version had this hole. The file is now synced when it is read.

## Saving the memory

A save comes before every command, so a provision waits for up to three in a row. 200 saves of each kind, interleaved,
on a virtual disk that others were using heavily:

| Way | Median | p99 | After a torn write |
| --- | --- | --- | --- |
| New file, fsync, rename, fsync the folder (the first version) | 4.1 ms | 19 ms | The old memory |
| One copy, overwritten | 0.7 ms | 8 ms | No memory |
| Two copies, overwritten and synced in turn (chosen) | 1.9 ms | 20 ms | The old or the new memory |

One copy is quickest, but a power cut could then leave an agent with its weakest guard on the night it matters. Two
copies also survive one bad sector. The other two are in `experiments/agent_storm/storm.py`.

## The state file's layout, and leave to create

Agents save the log position in `memory` before each command, and otherwise once a minute. The file has two slots, written in turn, each with one 4 KiB page twice. A page is the line
`rollcall-agent/2` with the number of the save, padded JSON and an XXH3-64 checksum. The latest sound page counts.
It also has the id of each create until the store has saved its outcome.

A create also needs the store's *leave*. When its turn comes, the agent reports that it intends to begin, and waits until that report
is saved. The store then checks the address, volume, room and VM id again, and ends the session if one is gone. Leave lapses with the
lease. So the store knows which creates may have begun, even if the agent's disk is old or lost.

A gateway repeats a command that was refused with `no-session`, `no-lease`, `observing` or `busy`, unless the link is too slow to carry a lease.
