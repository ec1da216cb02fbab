# How is a VM that nobody has built yet kept safe through a restore?

## Problem

An independent tester (a model) tried 0.4.0 as a hosting company would. A new VM had one card and no root disk, and the company's own scheduler could not ask for just an address.

A job already held an address while Rollcall built its VM. A site's scheduler differs in three ways. It takes minutes or days. It may build elsewhere, or with only
some parts. And it asks no agent's leave, so no fence stops it after a restore. Meanwhile no machine shows anything, and a restored store would give the address out again.

## Options

| Option | Result |
| --- | --- |
| Keep it in the log alone | Tried, as a mutation. The simulator gives an address or a volume out twice in its 7th seed |
| Rely on the binding and the export | That is the same run. A subnet with no registrar has no binding, and Ceph has no export |
| Let it expire, and wait that out after each cold start | Every site would wait after every power cut, since a copy may predate the first reservation. A slow build breaks it. Not built |
| An attribute of the host's row | Real, drilled and simulated machines would each need it, and each change would store all of that host's again. Not built |
| **The host's agent keeps a copy, and tells it in each session's first report** | Chosen. Every proof that would wait for that host's VMs now gets its reservations too |

The store sends the difference between what a host should keep and what it last told. So a lost message, a lost disk and an old disk need no rule of their own.
A copy of two ports is about 400 bytes.

## Rules

A request is a job until its bindings and exports are made. Then Rollcall orders the create, or the job becomes a reservation.
Long-lived jobs would have slowed the planner, which goes through all of them.

| Rule | First seed of `bookings` that fails without it |
| --- | --- |
| Every address of a request is held | 3 |
| A restored store learns of reservations from their hosts | 6 |
| A cancel needs a later roll call of every hypervisor | 15 |
| A reservation keeps what its VM still lacks | 29 |

**It is `reserved` only in its own era.** A lost history may have cancelled it and given the address away, and a host's old disk can bring back a copy.
With this rule a stale copy can only hold too much. The cost: after a mere power cut, a scheduler that lacks the answer must cancel and ask again.

**A VM counts once it has run.** A scheduler may define it, fail, and try another host, and its volume must not be free in between.

## Results

Of 233 seeds, with 413 restores, 231 passed. In two, the simulated scheduler plugged in a port on a host that its subnet does not reach, which was the story's fault.
The leader looks at 100 open reservations ten times a second. With 300 on 20 hosts, a turn took 0.3 ms, or 1.5 to 2.2 ms while all wait to be cancelled.

## Templates and root disks

A caller names a file on the hypervisor. Rollcall edits the parsed template, so no text is substituted into XML. A root disk is an overlay: a copy of a real image could
outlast the 30 s after which a busy host is blind. Its file is named by the request's port, so a second request for the same VM id cannot get its data.
The lab's guest is Debian's kernel and BusyBox on a 32 MB disk. That whole lab takes about 30 s without KVM.

## Costs

- A cancel leaves bindings and exports, as a refusal does, since an agent removes nothing without a signature. The volume is free only after `plan leftovers`.
- A silent or attested hypervisor holds up every cancel.
- On plain libvirt no report claims an unfiltered guest's address, so its reservation lasts as long as the VM, and needs a cancel to end.

## Wrong guesses

- We meant to end a reservation once its VM was reported. That would have freed the address of every plain libvirt guest.
- We meant to put the copies in the agent's memory, which is one page.
- An address had one holder in the store's index. Two histories can each have reserved it.
- A repeat had [a weaker check than a create](bugs/reserved-without-its-grounds.md), and a VM was known [only by its present cards](bugs/refused-after-it-was-built.md).
