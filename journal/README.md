# Journal

One entry for each design decision: the problem, what was tried, and why the winner won. Figures here are those of the
day; current ones are in [docs/performance.md](../docs/performance.md). Options that were built and lost are in
[experiments/](../experiments).

| Entry | Question |
| --- | --- |
| **The ledger** | |
| [claims-and-verdicts](claims-and-verdicts.md) | How can an answer not depend on the order of reports? |
| [columnar-ledger](columnar-ledger.md) | How are millions of rows merged in seconds, and where did the time go? |
| [native-kernel](native-kernel.md) | What is worth writing in C, and why did threads help only then? |
| [lobby](lobby.md) | How can reads and the roll call avoid waiting for a storm to be merged? |
| [reads-in-the-storm](reads-in-the-storm.md) | Why did 2,000 reads a second queue behind a rebuild, and what did pipelining break? |
| [diff](diff.md) | Where does `diff` spend its time? |
| [moved-hosts](moved-hosts.md) | Where is a dark host awaited, if it may have changed racks? |
| [memory-under-churn](memory-under-churn.md) | Why did memory rise in an hour of churn? |
| [changing-rules](changing-rules.md) | How can a release change a rule that old log entries were judged by? |
| [numpy-or-polars](numpy-or-polars.md) | Would Polars do the ledger's work better? |
| [peers](peers.md) | How does the store compare with PostgreSQL and etcd? |
| **The log** | |
| [rejoin-and-cold-start](rejoin-and-cold-start.md) | When may a replica count again, if its disk could be old? |
| [log-under-load](log-under-load.md) | How is a dead leader noticed at once, and a busy one kept? |
| [log-or-etcd](log-or-etcd.md) | Our own log, or etcd? |
| **Agents, gateways and clients** | |
| [fencing-and-leases](fencing-and-leases.md) | How does an agent refuse an old controller? |
| [gateways](gateways.md) | Gateways, or agents that dial the store? |
| [cut-off-gateways](cut-off-gateways.md) | When should a gateway that is cut off let its agents go? |
| [lagging-stores](lagging-stores.md) | How did one slow store make the others give stale reads? |
| [agent-storm](agent-storm.md) | What happens when thousands of agents dial at once? |
| [order-to-settled](order-to-settled.md) | Where does a rebuild's time go outside the store? |
| [certificates](certificates.md) | Which keys and authorities, and what does a handshake cost? |
| [client-failover](client-failover.md) | How does a client get past a replica that hangs? |
| [request-latency](request-latency.md) | Where does a read or a provision wait, under load and across a leader kill? |
| [supervisor](supervisor.md) | How are a replica's processes started and cleaned up? |
| **The operator** | |
| [queue-and-operator](queue-and-operator.md) | What should the queue show a person? |
| [plans-side-by-side](plans-side-by-side.md) | Which steps of a plan may overlap, and what does a failure then mean? |
| [console-access](console-access.md) | How does a browser get through mutual TLS? |
| [reading-backups](reading-backups.md) | How are CSV backups read quickly and exactly? |
| [export-formats](export-formats.md) | How is one archive streamed, and how does it become every export? |
| **Real systems** | |
| [naming-addresses](naming-addresses.md) | How do sources that see different things agree on an address's key? |
| [creating-domains](creating-domains.md) | How is a VM created so that its outcome is never wrong? |
| [holding-legacy-daemons](holding-legacy-daemons.md) | How are nova-compute and the neutron agents fenced? |
| [systemd-units](systemd-units.md) | What did running the units show, and what may outlive an agent? |
| [reading-ceph](reading-ceph.md) | How are a pool's images and watchers read? |
| [reading-dumps](reading-dumps.md) | How is a mysqldump read with no server? |
| [repairing-openstack](repairing-openstack.md) | How is the database given back to OpenStack? |
| [the-openstack-lab](the-openstack-lab.md) | How is real OpenStack run in a test? |
| **Testing and measuring** | |
| [simulation](simulation.md) | What did a simulator of the whole system find? |
| [faults-and-overload](faults-and-overload.md) | Do real processes keep the promises under bad input and too much load? |
| [checking-a-drill](checking-a-drill.md) | How are the promises judged from outside the store? |
| [hung-disks](hung-disks.md) | How is a disk made to hang, and what may the store say meanwhile? |
| [outside-check](outside-check.md) | What did checks written from the documents alone find? |
| [drill-simulated-machines](drill-simulated-machines.md) | How can machines be simulated and faults still be real? |
| [drill-observer-effect](drill-observer-effect.md) | How is the drill kept from slowing what it times? |
| [generating-estates](generating-estates.md) | How is an estate generated in parts? |
| [many-machines](many-machines.md) | What do separate machines show that one hides? |
| [faults-in-namespaces](faults-in-namespaces.md) | How are partitions and power loss made real on one machine? |
| [ten-times-on-one-machine](ten-times-on-one-machine.md) | What breaks when 42,000 real agents meet the store? |
| [baseline](baseline.md) | Which version are later ones measured against? |
