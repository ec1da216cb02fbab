# Made-up ids are joined to the backup's as a report comes in

**The problem.** Under OpenStack a machine knows the database's ids. Under plain libvirt it often does not. A Linux bridge's card has no port id, libvirt invents one for Open vSwitch,
and the database may call a VM `vm-17`. 0.4.0 took every id for true. So [one card was two ports](bugs/one-card-two-ports.md), and the backup's port read gone and
[its address was given out](bugs/ovs-guest-address-released.md). Either side may arrive first, the backup may be replaced, and Larkspur has 284,000 ports.

**The rule.** A row lists its made-up columns in `made_up`. The store joins such an id to the backup's by what both know, if exactly one fits. [backups.md](../docs/backups.md) has the table.
The join is a function of the backup and the operator's matches alone. No report plays a part, so the order cannot matter.

## Where the join belongs

| Option | Result |
| --- | --- |
| Rewrite the backup to the machines' ids | The smaller side changes. But every answer and export must be turned back, and a registrar's bindings name the true ids |
| An alias at each lookup, as for volumes' second names | Nothing is rewritten. But lists, diffs and the census compare columns of hashes, and each would need Python for every key |
| The store tells each agent the true ids | A new message and new state on the agent. A rename would look like a departure and an arrival, and a silent host would keep the old names |
| **Rename a report's rows as they come in** | Chosen. Lookups and bulk paths stay as they are |

Only the last was built. A renamed row keeps what it said in `reported_port` and the like. So a later backup can rename it again, and an approval reaches the agent in the agent's own ids.

A likeness joins nothing: the same name, a MAC on another VM, or a UUID elsewhere in the domain. A clone has those too, and a wrong join gives a VM to the wrong customer. The backup's thing stays `unknown`,
with all that it has, until `rollcall match` says yes or no. `match --all` takes every pair in which each side has one candidate.

A disk with no id makes its host unsure of every volume. The host now lists such disks' paths if they are its only reason, and the store drops the doubt if the backup has each.
The first draft gave that doubt a new word. The OpenStack repair and the checker look for the old one, and would have overlooked it, so the old word stays.

## When the backup comes last

The first version renamed every row in the step that applied the backup. The guess was a few seconds. Measured with `python -m benchmarks.made_up_ids`, on the `libvirt` preset
at Larkspur's size (113,580 VMs, 284,079 ports, 1.41 million address rows), on a busy machine:

| | CPU on the rules' thread | Longest step |
| --- | --- | --- |
| Backup last, in one step | 29 s | 29 s, which costs the lease |
| Backup replaced, in one step | 41 s | 41 s |
| **Backup last, host by host** | 20 s | 2.5 s for the backup and its index, then 0.14 s |
| **Backup replaced, host by host** | 15 s | |
| Backup first | 15.6 s for all reports, against 2.6 s with nothing to rename | |

Both orders gave the same census and diff. Slicing by thing would keep a port and its addresses in step across hosts, but it adds to each host's rows once for every slice.
Slicing by host leaves the two names side by side for a while, so every read is `unknown` and nothing is granted until the last host is done.

## A blank is no report

A machine cannot know an owner, and libvirt's domain name is seldom the customer's. The agent lists such columns in `unseen`, and some columns are never truly empty.
The stored row stays as it was reported, and [the backup's value is filled in when it is read](bugs/vm-loses-its-owner.md). Copying it in at intake would have been simpler for lists, but a wrong owner would then
outlive the backup that gave it, and pass for evidence.

## Cost

- A rebuild of a plain cloud takes about 13 s more of the rules' thread at Larkspur's size. A cloud with true ids has nothing to rename.
- A backup that comes after the reports makes all reads wait for as long as the renaming takes.
- If a host cannot see a live port's addresses, those that the backup [or an earlier report](bugs/heard-address-is-released.md) gave it are never released.
- A path must mean the same on every host. So local files are not joined, and two hosts' own devices with a path that the backup has once read `conflict`.
- `match --all` is one step, in Python for each pair. It was not timed on a large backup that has no UUIDs at all.

## What the drill found

With the `recovery` script, a live address read `conflict` 0.3 s after the order. A registrar's binding named the port's true id, the host its made-up one, and the backup was not yet whole.
Now a made-up id that is not joined contradicts no binding to a port that nobody reports, and the binding is no leftover meanwhile (tests/ledger/test_made_up_bindings.py).
The first fix excused every binding. The `chaos` script then showed an address that read `live` on a new card while it was still bound to the VM's old one.

The first run at Larkspur's size **failed** (`--preset libvirt --scale 20 --seed 1`). It had only 3 cores for 4,200 agents and 3 replicas, and settled after 152 s.

- [One read went back](bugs/renaming-takes-back-a-read.md). Reads now wait instead.
- From 55 s to 122 s the store gave the drill no new status, and `seal --all` ended `uncertain`. Racks then stayed `open`, as they do without a seal, and no provision was told `created`.
  The cause was not found. No store logged a long step meanwhile, and in one process the same seal takes 0.06 s. Too few cores may be the cause, but that is not shown.
- The other 17 promises were kept, over 2.7 million exported resources. The run says nothing about provisioning at that size.

A second run had all 32 cores, and the later fixes. It kept all 20 promises, settled after 38.6 s, and took 2,188 MiB a replica. The `larkspur` preset
settled after 2.8 s just before it. The backup came after the reports, so by the look of it the renaming is most of the difference. The stall did not show, which does not explain it.

**Tests.** tests/ledger/test_made_up_ids.py, test_disks_by_path.py, test_blanks.py and test_volume_owners.py; tests/real/machines/test_plain_cloud.py on real libvirt; tests/drill/test_plain_libvirt.py.

## What is only a likeness

A mere likeness joins nothing: a name, a MAC or a port's id alone, a UUID elsewhere in the XML, or a card and a port that are left over on one VM.
Nor is anything joined to a VM that has neither a UUID nor a MAC.
A volume is joined by its path if nothing else names the disk, or only a serial that the backup lacks.
