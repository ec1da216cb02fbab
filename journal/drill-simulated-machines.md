# Simulated machines, and faults that are real

**Problem.** A drill proves something only if a broken guard would show. So a machine has to outlive its agent, change
while the agent is dead, and obey whatever the agent lets through. At 4,200 agents it also has to be cheap.

**Machines.** Each is a base file that never changes and a journal that the player of events and the agent's actuator
both append to. The collector tails the journal, so a scan costs what changed, and `after/` is the base with the journal
applied. A fleet's part sends back only journals. A machine server, asked over a socket, was considered and not built: it
would put one more process in the path of every scan. `live/` is read by a plain CSV parser and not by the backup
reader, which turns words such as `NULL` into empty values: ground truth must not share the product's guesses.

**Cut, slow and blind** are numbers in shared memory, which the agent's route and collector read on every use. A message
to the agent's process would take effect only when that low-priority process next got a core.

**Kills.** Agents that share a process could have been "killed" by dropping their objects, but that runs clean-up code
which a SIGKILL does not. Instead agents share a process only if exactly the same events kill, start and pause them.

**The zombie** listens inside each agent's process, on real TLS, so that it reaches any number of agents at once and
needs nothing extra in a fleet. A wrong guess: we expected a haunting to cost two handshakes, about 6 ms. Measured with
420 agents on a busy machine, the first cost 26 ms of CPU per agent and a later one 17 ms. Not asking for the agent's
certificate made no difference that we could measure (23 and 17 ms). So a zombie that names all 4,200 agents takes about
100 CPU-seconds from the machine under test. A central zombie would move the server's half to warm processes; it was not
built. `tests/drill/test_zombie.py` shows that this zombie does create VMs once its history holds the agent's position.

**An old replica disk** was first a copy from before the order. With every replica rolled back to that, the store came
back empty, granted no session, and so never learned that it was rolled back. The copy is now taken again once the
rebuild has settled, and the same estate ends with the store reporting `rolled-back`.

**Leaving nothing behind.** A paused process never sees a pipe close, and a killed drill runs no clean-up. So a separate
watcher holds the list of process groups and kills them when its own pipe closes.

## How each fault is made

| Fault | Mechanism |
| --- | --- |
| A change of the data plane | Appended to the machine's journal, a file that outlives the agent. The agent's own actions go there too, unjudged, so a broken guard shows as damage in `after/` |
| `cut` | The agent's messages, in both directions, and the closing of its connection are held until `heal`. New dials block |
| `slow` | All that the agent sends to the store is delayed |
| `blind` | Scans and actions fail |
| `kill_agent`, `pause_agent` | SIGKILL and SIGSTOP. Agents share a process only if the same events kill and pause them |
| `kill_replica`, `pause_replica` | SIGKILL and SIGSTOP of the replica's process group |
| `cut_replica` | Proxies hold the traffic between this replica, its gateways included, and the others. Clients and agents still reach it. The proxies run only if the estate has this fault |
| `stall_replica` | The replica's `fsync` and `fdatasync` calls wait for a lock that the drill holds. The calls are wrapped only if the estate has this fault |
| An `old` replica disk | A copy taken when the rebuild settled or, if the first replica fault comes within a second of that, before the order |
| `zombie` | A second TLS link from each named agent, to a listener on a loopback address of its own, with a valid gateway certificate. It offers a session under the old generation, grants leases, acknowledges reports, and sends four commands a second whatever the agent answers |
