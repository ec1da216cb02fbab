# Journal

One entry for each design decision: the problem, what was tried, and why the winner won. Figures here are those of the
day; current ones are in [docs/performance.md](../docs/performance.md). Options that were built and lost are in
[experiments/](../experiments). Each bug, fixed or open, has a file in bugs/, [listed by cause](bugs/README.md): who found it, how it showed, its cause, the fix, its test and its cost.

These decisions bind today's design: [eras](eras.md), [holds](holds.md), [effects](effects.md), [dated signs of life](dated-signs-of-life.md),
[owners](owners.md), [made-up ids](made-up-ids.md), [unread is a doubt](unread-is-a-doubt.md), [cold starts](rejoin-and-cold-start.md),
[members](members.md), [the last converter](last-converter.md) and [safe values in the repair](safe-by-default.md).

| Entry | Question |
| --- | --- |
| **Causes of several bugs** | |
| [doubts-that-stay](doubts-that-stay.md) | Three doubts on real machines that safety needs |
| [failures-by-chance](failures-by-chance.md) | Why did CI fail by chance, and what ends that? |
| [fresh-signatures](fresh-signatures.md) | How does a host that may have forgotten the new store refuse the old one? |
| [half-released-cloud](half-released-cloud.md) | A database that is right for held daemons |
| [holders](holders.md) | How does every action learn of every hazard? |
| [list-what-is-harmless](list-what-is-harmless.md) | A source lists what is harmless, and not what matters |
| [outcomes](outcomes.md) | What an action's outcome rests on |
| [releasing-machines](releasing-machines.md) | The hand-back releases machines |
| [unwatched-time](unwatched-time.md) | What does a scan vouch for, and when is a change a repeat? |
| [verifying-both-ways](verifying-both-ways.md) | What `verify` compares |
| [what-ends-with-an-incident](what-ends-with-an-incident.md) | What ends with an incident |
| [contradictions](contradictions.md) | Where the manual contradicted itself or the product, which side was wrong? |
| **The rules of evidence** | |
| [who-can-know-it](who-can-know-it.md) | When a machine and the backup both have a value, which counts? |
| [ids-need-an-era](ids-need-an-era.md) | Why is a request id with no era turned down? |
| [record-of-steps](record-of-steps.md) | How does a host show that it still knows its queue? |
| [claims-and-verdicts](claims-and-verdicts.md) | How can an answer not depend on the order of reports? **Partly replaced** by the entries below |
| [moved-hosts](moved-hosts.md) | Which hosts exist, and where may a silent one be? |
| [address-spaces](address-spaces.md) | What makes two addresses the same one? |
| [made-up-ids](made-up-ids.md) | How are ids that a machine made up joined to the backup's, and what does a blank mean? |
| [holds](holds.md) | How does a VM between two hosts stay known, with nothing counted? |
| [flights](flights.md) | When is a VM that is on no host gone, and how do reads avoid going back? Its count is replaced by holds |
| [unheard-witnesses](unheard-witnesses.md) | What if the host that would have a VM's trace has never answered? |
| [copies-and-counts](copies-and-counts.md) | When may a VM that seems to have ended read `absent`? Replaced by holds |
| [off-is-not-empty](off-is-not-empty.md) | What may `attest` free, and how is a proof of absence remembered? |
| [whose-volume](whose-volume.md) | When may a volume be given out, shared or detached, if no machine can tell? |
| [one-request-one-outcome](one-request-one-outcome.md) | What does a repeated request id mean? |
| [closing-limits](closing-limits.md) | Which documented limits were wrong answers, and how is each closed? |
| [cost-of-each-rule](cost-of-each-rule.md) | What does each rule cost in availability on Larkspur? |
| [narrow-doubts](narrow-doubts.md) | What may a failed scan, a silent host or a rebooted registrar close? |
| [reboot-in-place](reboot-in-place.md) | How is a VM rebooted beside a silent host? |
| **The ledger** | |
| [the-rebuild-in-0.7.0](the-rebuild-in-0.7.0.md) | What stalled the storm, and what is left? |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | What was measured before 0.7.0, and not since? |
| [the-record-of-0.7.0](the-record-of-0.7.0.md) | Did the release keep its promises under load and faults? |
| [the-stores-socket](the-stores-socket.md) | Why did the rules' thread stand idle in a storm? |
| [a-reserve-of-memory](a-reserve-of-memory.md) | What does untouched memory cost a first rebuild? |
| [the-export-at-ten-times](the-export-at-ten-times.md) | Where does a large export's time go? |
| [switches](switches.md) | How does an old entry keep its meaning? |
| [owners](owners.md) | Who owns the ledger's state, and what did deleting its flags show? |
| [pending-actions](pending-actions.md) | How is no action forgotten that may yet take effect? |
| [eras](eras.md) | How does a request keep one outcome through a restore that nobody notices? |
| [witnesses](witnesses.md) | When can the store know that a caller's own id is new? |
| [one-meaning](one-meaning.md) | Which meaning of "witness", "gap" and "proof" keeps the word? |
| [reservations](reservations.md) | How is a VM that nobody has built yet kept safe through a restore? |
| [needless-refusals](needless-refusals.md) | Why are three plain requests in ten not granted around a restore? |
| [marked-vms](marked-vms.md) | How is a lost request's VM known once it has changed? |
| [holes-in-the-next-rules](holes-in-the-next-rules.md) | What is wrong with the planned rules, before they are built? |
| [columnar-ledger](columnar-ledger.md) | How are millions of rows merged in seconds, and where did the time go? **Partly replaced** by [native-kernel](native-kernel.md) |
| [native-kernel](native-kernel.md) | What is worth writing in C, and why did threads help only then? **Partly replaced** by [row-index](row-index.md) |
| [row-index](row-index.md) | Should rows be indexed beside the rules, or merged in bulk? |
| [the-rules-thread](the-rules-thread.md) | How is the one thread that runs the rules kept free? |
| [one-record-for-a-host](one-record-for-a-host.md) | What does a host cost the rules' thread, on a real log? |
| [the-rebuild-in-0.5.0](the-rebuild-in-0.5.0.md) | What keeps a rebuild from one second, and a replica from one GiB? |
| [judging-lazily](judging-lazily.md) | When should a key be judged? |
| [index-throughput](index-throughput.md) | What limits the index threads, and what did each change gain? |
| [what-a-read-waits-for](what-a-read-waits-for.md) | What does a read wait for in a storm? |
| [restarts](restarts.md) | What does a restart wait for, and what does a replica hold? |
| [lobby](lobby.md) | How can reads and the roll call avoid waiting for a storm to be merged? **Replaced** by [row-index](row-index.md) and [pacing](pacing.md) |
| [reads-in-the-storm](reads-in-the-storm.md) | Why did 2,000 reads a second queue behind a rebuild, and what did pipelining break? **Replaced** by [api-processes](api-processes.md) and [pacing](pacing.md) |
| [diff](diff.md) | Where does `diff` spend its time? |
| [commands-on-awkward-estates](commands-on-awkward-estates.md) | Which estates made commands take minutes? |
| [stalls](stalls.md) | Can a command still hold up other clients, or cost a lease? |
| [memory-under-churn](memory-under-churn.md) | Why did memory rise in an hour of churn? |
| [changing-rules](changing-rules.md) | How can a release change a rule that old log entries were judged by? **Replaced** by [migration](migration.md) |
| [migration](migration.md) | How does an old release's data open under new rules? |
| [effects](effects.md) | How can a release change a rule without changing what a stored log means? |
| [last-converter](last-converter.md) | How can the old rules be frozen for good, and all replicas agree on the result? |
| [numpy-or-polars](numpy-or-polars.md) | Would Polars do the ledger's work better? |
| [peers](peers.md) | How does the store compare with PostgreSQL and etcd? |
| **The log** | |
| [rejoin-and-cold-start](rejoin-and-cold-start.md) | When may a replica count again, if its disk could be old? |
| [members](members.md) | How do the replicas change, if any of them may return with an old disk? |
| [spares](spares.md) | When does a spare take a dead replica's vote, and is that safe? |
| [snapshots](snapshots.md) | How is the store saved, and restored with today's members and revocations? |
| [log-under-load](log-under-load.md) | How is a dead leader noticed at once, and a busy one kept? |
| [spreading](spreading.md) | How does bulk reach every replica without crossing the leader's link? |
| [pacing](pacing.md) | How fast may the stores be fed, and when is one slow? |
| [log-or-etcd](log-or-etcd.md) | Our own log, or etcd? |
| [resuming](resuming.md) | When may a restarted replica count without a quorum to readmit it? |
| [agents-first](agents-first.md) | How does an upgrade cost only one short outage? |
| **Agents, gateways and clients** | |
| [fencing-and-leases](fencing-and-leases.md) | How does an agent refuse an old controller? |
| [lease-lane](lease-lane.md) | How is a lease renewed when the store is busy? |
| [dated-signs-of-life](dated-signs-of-life.md) | How is no answer over 10 s old, whatever stalls? |
| [gateways](gateways.md) | Gateways, or agents that dial the store? |
| [cut-off-gateways](cut-off-gateways.md) | When should a gateway that is cut off let its agents go? |
| [lagging-stores](lagging-stores.md) | How did one slow store make the others give stale reads? **Partly replaced** by [lease-lane](lease-lane.md) and [pacing](pacing.md) |
| [agent-storm](agent-storm.md) | What happens when thousands of agents dial at once? |
| [crowds](crowds.md) | Why did moving agents and the old controller's visit look like failure? |
| [heartbeats](heartbeats.md) | What does an idle agent cost, and what does one cost in a rebuild? |
| [checking-blocks](checking-blocks.md) | How does a gateway check reports quickly? |
| [order-to-settled](order-to-settled.md) | Where does a rebuild's time go outside the store? |
| [ordering-before-the-backup](ordering-before-the-backup.md) | Can the fleet be fenced while the backup is still being read? |
| [certificates](certificates.md) | Which keys and authorities, and what does a handshake cost? |
| [renewing-certificates](renewing-certificates.md) | How does an agent renew its certificate, but never a revoked one? |
| [wrong-clocks](wrong-clocks.md) | May a wrong clock or certificate stop a cold start, and who is told? |
| [api-processes](api-processes.md) | What does serving HTTP outside the store gain and cost? |
| [client-failover](client-failover.md) | How does a client get past a replica that hangs? **Partly replaced** by [api-processes](api-processes.md) |
| [retry-storm](retry-storm.md) | Why did a client never catch up after a stall? |
| [admission](admission.md) | Which provisions does a replica take in a flood? |
| [request-latency](request-latency.md) | Where does a read or a provision wait, under load and across a leader kill? |
| [supervisor](supervisor.md) | How are a replica's processes started and cleaned up? |
| **The operator** | |
| [one-guided-command](one-guided-command.md) | How does one command run the night, and keep no state? |
| [one-playbook](one-playbook.md) | How is everything installed, upgraded and removed? |
| [watching-by-evidence](watching-by-evidence.md) | When has a batch been watched for long enough? |
| [warrants](warrants.md) | What holds the daemons of a dark host that returns after the hand-back, and which race is left? |
| [handing-back-a-live-cloud](handing-back-a-live-cloud.md) | How is a cloud handed back while customers use it? |
| [maps](maps.md) | How is any schema repaired? |
| [standby](standby.md) | What may a standby forget, what is drift, and how does it foretell a rebuild? |
| [handback](handback.md) | How is a cloud given back, so that a stale database costs one batch and no crash leaves one unwatched? |
| [agent-bundle](agent-bundle.md) | How does an agent get onto thousands of hosts? |
| [queue-and-operator](queue-and-operator.md) | What should the queue show a person? |
| [conflicts-in-bulk](conflicts-in-bulk.md) | How are thousands of conflicts shown and ended, and long lists paged? |
| [conflicts-by-shape](conflicts-by-shape.md) | How are millions of keys in conflict judged? |
| [reversible-remedies](reversible-remedies.md) | What ends a conflict's harm and removes nothing, and when is a start safe? |
| [feed](feed.md) | How do billing and DNS follow changes, with no cost to a storm and no false deletion? |
| [a-queue-for-a-team](a-queue-for-a-team.md) | How do decisions go through a spreadsheet and come back for the same things? |
| [plans-side-by-side](plans-side-by-side.md) | Which steps of a plan may overlap, and what does a failure then mean? |
| [console-access](console-access.md) | How does a browser get through mutual TLS? |
| [reading-backups](reading-backups.md) | How are CSV backups read quickly and exactly? |
| [export-formats](export-formats.md) | How is one archive streamed, and how does it become every export? |
| **Real systems** | |
| [parking-neutron](parking-neutron.md) | How is neutron kept from sweeping every port? |
| [starting-neutron-early](starting-neutron-early.md) | How can neutron read OVN before its database is repaired? |
| [repair-from-the-loss-on](repair-from-the-loss-on.md) | What of the repair is done before the hold? |
| [proposed-sources](proposed-sources.md) | How does an agent find its own sources? |
| [shared-folders](shared-folders.md) | When is a file in a shared folder free? |
| [applying-the-repair](applying-the-repair.md) | How are the databases repaired side by side? |
| [repair-side-by-side](repair-side-by-side.md) | How does the repair use many cores? |
| [binary-logs](binary-logs.md) | How can binary logs wait until later? |
| [ranges-under-ovn](ranges-under-ovn.md) | Which ranges must be withheld under OVN? |
| [security-groups](security-groups.md) | How does the repair get Open vSwitch's groups right, when no host knows a group? |
| [report-as-data](report-as-data.md) | How does a program learn what a repair doubts? |
| [whole-readings](whole-readings.md) | How does a repair avoid readings from before the hold? |
| [naming-addresses](naming-addresses.md) | How do sources that see different things agree on an address's key? |
| [what-a-source-cannot-see](what-a-source-cannot-see.md) | What should a source say about what it does not understand? |
| [creating-domains](creating-domains.md) | How is a VM created so that its outcome is never wrong? |
| [holding-legacy-daemons](holding-legacy-daemons.md) | How are nova-compute and the neutron agents fenced? |
| [systemd-units](systemd-units.md) | What did running the units show, and what may outlive an agent? |
| [reading-ceph](reading-ceph.md) | How are a pool's images and watchers read? |
| [unread-is-a-doubt](unread-is-a-doubt.md) | How does a source stay right on input that nobody listed? |
| [unfiltered-ports](unfiltered-ports.md) | When does a roll call prove an address free? |
| [reading-ovn](reading-ovn.md) | How are OVN and other large sources read without loading them? |
| [Rows with their own attributes](rows-with-their-own-attributes.md) | A quicker export, and a quicker first read of OVN |
| [ids-and-manifests](ids-and-manifests.md) | What does a space around an id mean, and when is a copy of an export whole? |
| [partial-dumps](partial-dumps.md) | How is a dump that lacks rows told from a database that is merely untidy? |
| [reading-dumps](reading-dumps.md) | How is a mysqldump read with no server? |
| [repairing-openstack](repairing-openstack.md) | How is the database given back to OpenStack? **Partly replaced** by [harmless-repair](harmless-repair.md) |
| [harmless-repair](harmless-repair.md) | How can the repair do no harm even when Rollcall is wrong? |
| [safe-by-default](safe-by-default.md) | Which values of an old dump may the repair keep? |
| [repairing-from-ovn](repairing-from-ovn.md) | How is neutron repaired from the northbound database? |
| [verifying-the-repair](verifying-the-repair.md) | How is a repair checked before it acts? |
| [restoring-side-by-side](restoring-side-by-side.md) | How is a dump loaded quickly, and never over a database? |
| [whole-recovery](whole-recovery.md) | Where does the time go between the loss and the first new VM? |
| [repair-speed](repair-speed.md) | How is the repair written and applied faster, with the same result? |
| [containers](containers.md) | How does an agent read a cloud that runs in containers? |
| [the-openstack-lab](the-openstack-lab.md) | How is real OpenStack run in a test? |
| **Testing and measuring** | |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time go at full size, and what is the limit? |
| [pauses-between-batches](pauses-between-batches.md) | How much of a hand-back's time is Rollcall's own? |
| [gate-on-work](gate-on-work.md) | What stops a fix from slowing the store unnoticed? |
| [invariants](invariants.md) | How can the simulator object when a rule for lost history is missing? |
| [openstack-oracle](openstack-oracle.md) | How are the repair's harms found before users find them? |
| [lab-on-current-releases](lab-on-current-releases.md) | How does the lab run today's OpenStack, with OVN and cells? |
| [quick-ci](quick-ci.md) | How does CI fit into 20 minutes? |
| [races-in-the-tests](races-in-the-tests.md) | Why did CI pass once and then fail on the same commit? |
| [simulation](simulation.md) | What did a simulator of the whole system find? |
| [oracle](oracle.md) | How does the simulator judge restores and requests without trusting the rules? |
| [faults-and-overload](faults-and-overload.md) | Do real processes keep the promises under bad input and too much load? |
| [checking-a-drill](checking-a-drill.md) | How are the promises judged from outside the store? **Partly replaced** by [harm-and-evidence](harm-and-evidence.md) |
| [harm-and-evidence](harm-and-evidence.md) | Why did the checker pass runs that ended in harm? |
| [second-reading](second-reading.md) | Which of the checkers' excuses are sound, and what did the others hide? |
| [replaced-checks](replaced-checks.md) | Are the replaced tests as strict, and which open bugs have a fix left to try? |
| [weakened-checks](weakened-checks.md) | Which limits and excuses that were added after failing runs have been taken back? |
| [hung-disks](hung-disks.md) | How is a disk made to hang, and what may the store say meanwhile? |
| [outside-check](outside-check.md) | What did checks written from the documents alone find? |
| [record-under-load](record-under-load.md) | What did clients see under load and faults, and what may the checker excuse? |
| [record-through-changes-of-members](record-through-changes-of-members.md) | What did clients see while replicas were added, removed and moved under faults? |
| [record-through-restores](record-through-restores.md) | What did clients see through restores and power cuts, with eras? |
| [finds-rerun](finds-rerun.md) | Which of the scripts that show bugs of 0.3.0 still do? |
| [finds-before-0.7.0](finds-before-0.7.0.md) | Has any bug that a tester's script shows come back? |
| [drill-simulated-machines](drill-simulated-machines.md) | How can machines be simulated and faults still be real? |
| [drill-observer-effect](drill-observer-effect.md) | How is the drill kept from slowing what it times? |
| [generating-estates](generating-estates.md) | How is an estate generated in parts? |
| [against-0.3.0](against-0.3.0.md) | What is faster and what is slower than in the last release? |
| [cost-of-0.6.0](cost-of-0.6.0.md) | What do the fixes of 0.6.0 cost in time, grants and `unknown` resources? |
| [cost-of-the-guards](cost-of-the-guards.md) | What do the roll calls and syncs that close wrong answers cost? |
| [roofline](roofline.md) | How far is each phase of a rebuild from what the hardware allows? |
| [many-machines](many-machines.md) | What do separate machines show that one hides? |
| [the-storm-on-many-machines](the-storm-on-many-machines.md) | Where did a rebuild's time go on 200 machines? |
| [three-sites](three-sites.md) | How does the finished store do on separate machines, and when a site is lost? |
| [ten-times-under-faults](ten-times-under-faults.md) | What sets the time at 10x now, and what do faults cost? |
| [faults-in-namespaces](faults-in-namespaces.md) | How are partitions and power loss made real on one machine? |
| [ten-times-on-one-machine](ten-times-on-one-machine.md) | What breaks when 42,000 real agents meet the store? |
| [baseline](baseline.md) | Which version are later ones measured against? |
