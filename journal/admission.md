# Admitting provisions by what their agents can do

**Problem.** An independent tester (a model) asked for 30 VMs a second in a subnet whose registrar binds three. Every replica had one pool of 256
for all subnets, and clients copy a slow provision to all five. So other racks got 429, and the store took minutes of work that nobody waited for.

| The tester's script, one run each on a loaded machine | Before | Now |
| --- | --- | --- |
| Slowest provision in the other rack | 12.4 s | 0.3 s |
| Its answers of 429 | 356 | 0 |
| Of 750 in the flood: created, `uncertain`, not taken | 52, 628, 70 | 113, 0, 637 |
| Still queued when the callers had gone | 568 | 0 |
| Answers to the flood's requests, copies included | 5,803 | 4,706 |

**The rule.** Each replica times every agent's orders as they pass through its ledger, and lets 3 s of work wait for each: 16 orders until it has
been timed, and never under two. A request needs room at its registrar, its storage node, and its host or some hypervisor in reach. A subnet may take
any free place, and its equal share even if none is free. The replica's own 256 places are shared by the same rule.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Why not |
| --- | --- |
| A fixed number for each subnet | 32 is 96 s of work for a registrar that needs 3 s, and stops a subnet whose thousand hypervisors need 10 s each at three VMs a second |
| Shed once the oldest has waited 2 s, as CoDel does | The 60 that came meanwhile are 18 s of work |
| A window for each subnet, grown by what it finishes | One hung hypervisor fills it, and then blocks its whole subnet |
| Refuse in the ledger | `refused` is for good, so the caller needs a new id, and a flood still fills the log and the table of refusals |
| Drop a job whose caller has gone | A caller who got `uncertain` was told to ask again later, and may be doing so at another replica |
| **Shed before proposing, by each agent's measured pace** | Chosen |

**One request, one outcome.** Shedding comes before the proposal, with no pause between the two, and records nothing. A request that the
replica has in hand is never shed, nor is one with an outcome shed for its agents' sake. A replica that lags may shed a copy of a request that another has
taken, so a client ends a call on `queue-full` only if no attempt is out and none may have arrived.

**A request that cannot have orders takes no place at an agent:** one whose host is silent, or that has waited 2 s for something else. Otherwise a
flood for one dark host would fill its registrar's queue.

**Admission alone was not enough.** With one slow hypervisor of two, the quick one always had room, and placement, which is random, still gave the slow one half:
73 orders waited there after 8 s at 20 a second, or 86 if it hung. Placement now tries hosts with room first, and at most 16 wait.

**The client** used to take a 429 to the next replica at once, which would be 3,000 requests a second for this flood's 600 callers. On `queue-full`
it now waits 1 to 3 s before it asks any, and does not ask in the last quarter of its time. My first version counted those answers as an outage, which put
the same client's provisions for other subnets to sleep.

## Costs and limits

- A burst of over 16 for an agent that has not been timed waits a second or more in the client. A program that speaks HTTP gets 429 sooner than it did.
- A burst that reaches five replicas within one commit can get five times the places.
- Before the rebuild has settled, or while a request waits over 2 s for a busy store, only the replica's 256 places bound it.
- A subnet that shares a slow agent with a flooded one is admitted, but waits behind what is queued there.

## The limits in force

A new provision gets 429 `queue-full` if about 3 s of work already waits for its registrar, its storage node, or its host or every hypervisor in reach.
Any replica would say the same, so wait for `Retry-After`. It gets 429 `overloaded` if 256 wait at this replica. A subnet is shed for neither
while it has less than an equal share.

A client has up to 32 point reads and 512 writes under way for each replica. Further calls wait, mostly newest first, and beyond 20,000 they
raise `Unavailable`. A provision whose queue is full is sent again for three quarters of the timeout, and then raises it with the code `queue-full`.
`await client.connect(8)` opens its connections ahead of a load.
