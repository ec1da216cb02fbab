# Which documented limits were wrong answers, and how is each closed?

Two readings of the manual found ten limits under which default settings could give a wrong answer or do harm. The options
that lost were judged by reading, not built, unless they are said to have been in use.

## An address that no host sees

Without firewall flows or an OVN binding, a port's addresses come from nova's metadata, which is not rewritten when an
address is added. That is so under Linux bridges, without port security, and for every stopped VM.

Making the host `unsure` of `ips` was the least code. But nearly every cloud has a stopped VM, so it would close every subnet
without a registrar, even where a `dnsmasq` agent lists each address. So the host says `needs_witness`, and counts as
missing only for subnets that no agent describes now. It names no network, because a stopped or bridged port's network is
usually not known. `unlisted_addresses = "witnessed"` is the operator's word against it. A rack can still read `complete`.

## A detach that the guest may yet allow

Waiting for the guest would blind the host for as long as the guest liked. The outcome's reason now begins with
`uncertain:`, and the plan ends with `step-uncertain` and lists the step as one that may have been carried out.

There was a worse fault behind it. The device stayed in the saved definition, which no scan of a running guest reads. After
a late release the volume read free, and came back at the next start. It now leaves the definition as soon as the guest
has been asked. It may then vanish at a restart, which is what the operator approved.

## A call that outlives its agent

libvirt offers no way to wait for another connection's calls. So the calls that change a domain run in a program of their
own, under the keeper that scripts already have. That costs two interpreter starts for each action.

## A hold during a hard reboot

Refusing the hold would miss an `undefine` that nova has sent already. Instead, while daemons are held, a VM's folder
without a domain makes the host unsure. On a local filesystem this needs no memory. On a shared one most folders are other
hosts', so only a VM that this agent saw leave, not by migration, within ten minutes of the hold counts. A folder that nova left behind costs the operator one `mv`.

At first every such folder counted, and the recovery on real OpenStack never reached `complete`. A migration that ends after
the databases are lost always leaves a folder on its source. So the agent remembers the VMs that it saw migrate away. It forgets
one that returns, and all of them when it loses events or restarts.

That left an agent which starts during the hold, on shared storage. The same hole had three more mouths: folders inside a
container, a host whose only VM is the one that reboots under a path that is not the default, and a VM that arrives and reboots
between two scans. The ten minutes also ran on while the agent was blind.

The first cure treated folders that it could not find like shared ones. A test on real domains then failed: a host with no
folders at all took no VM after the hold. So the agent now looks through nova's own process, at the path in nova's configuration.
That is exact for containers and other paths, and leaves only shared storage.

| Option | Why not |
| --- | --- |
| Keep the list of local VMs on disk | A first start has no list, and in a recovery every start is the first |
| Report every shared folder, and let the store match them to VMs | Exact, but each host of a pool lists all the pool's VMs: 3 MB a host for one pool of 90,000 |
| Read libvirt's log of each domain | It is rotated, often in a container, and says nothing of a VM that has been stopped for long |
| QEMU's lock on the disk | Only running VMs have one |
| **Chosen:** the host is unsure until its agent has watched for ten minutes with nova free | The hold waits 11 minutes on such clouds, and again after an agent's restart. Local folders need no wait |

## Old readings of RBD watchers

An RBD volume is `open-only`, so an attachment is absent only when every hypervisor has answered, and an `export` opens the
image afresh. One gap was real: a new watcher was ignored if it was the very host that asked, and a running guest's
unmatched disk is known only by its watcher. Any new watcher now refuses the export.

## Forgotten ids

A larger bound only moves the fault. A Bloom filter is bounded and errs safely, but a runaway client fills it, and then no
id is ever new again. So each id whose outcome is dropped leaves a 64-bit hash, of which six bytes are stored, and a repeat
gets `request-forgotten`. This is the one container that grows with churn: 6 MB for a million ids, by arithmetic.

## A stay told after history was trimmed

A silent host can tell late of an old stay, after history has dropped the later rows that reads had shown. The first cure
([second-reading.md](second-reading.md)) needed no state: once the horizon had passed a host's last call, every row that it had
told since that call lost its fields. That was worse than the fault. Those rows are a dark rack's newest VMs, the very ones that no
backup has, and the export is all that is left of them. It also cost a Python call for each row that was not `live`.

It asked the wrong question. A row that was told *before* the others were dropped has been compared with them. Only one told
*afterwards* is in doubt, and only if rows of that very resource were dropped.

| Option | Outcome |
| --- | --- |
| Note the horizon in each report's provenance | Saves the dark rack, but still bares all that a host tells late |
| A hash of every dropped resource, for good | Exact, and grows by about 64 bytes for each VM that ever ended |
| A fixed table of the latest ending by hash | Bounded, but it errs from the first collision on |
| End the late row for good | It may be true: the VM may stand there now. Only its age is in doubt |
| **Chosen:** remember each dropped resource until every host has answered a later call, 200,000 at most, and mark a late row when it is told | Exact within the bound, and empty while nobody is silent. Past the bound, a late row of a resource that the ledger does not hold is withheld |

A session's scans begin after its grant, so what a host reports on reconnecting is never late, though it has answered no call yet.
Bulk answers now sift by hash, and call Python only for marked resources.

Random stories of 60 steps, with silent hosts and trimming (`tests/ledger/test_backwards.py`): none of about 1,000 went back.
Without the mark, 10 of 40 did. The simulator ran 450 seeds of `mix` from 91,000,000 with history cut to 2, 4 or 10 rows, and none failed.

## A revoked server

Only replicas knew of revocations, so a stolen gateway's certificate could have agents create things for five years.

| Option | Outcome |
| --- | --- |
| The store's list, taken on any server's word | No key is needed. But the thief could revoke the honest servers first, and keep those agents for good |
| An X.509 CRL, checked by OpenSSL | It needs the authority's key, which is kept away, and an expired CRL would stop every link in the middle of a disaster |
| Short-lived certificates | The same key, and renewal needs the network that may be down |
| **Chosen:** the operator signs each revocation, the store hands it on, and everyone keeps it in a file | Everyone has the public key already. Nothing is sent until there is a revocation, and no state machine of agent or gateway changes |

Clients see a count in a header, and fetch the documents when it differs from theirs. What remains is inherent in a list that
never expires: whoever has spoken only to the thief since does not know.

## The side that a plan keeps

An approval covers the copy that goes, and lasts an hour. If the owner deleted the kept copy meanwhile, `apply` deleted the last
one. The agent cannot know, and a check in `rollcall apply` would be minutes old by the end of a long plan. So the approval also
names the row that stays, and the store looks for it as it sends each step. It ignores attributes, which change for no reason
that matters here. A deletion that the store has yet to hear of, at most 10 s old, still passes.

## The segment of a network that only a silent host has

The manual said to create no network while a hypervisor is silent, but any tenant can, and neutron would give it a VLAN or VNI
that looks free. The repair now takes every free one. To free just those later it needs a mark. `allocated = 2` would break the
CHECK that older schemas may have. Freeing every number without a network would undo an operator's own reservations. So the free
rows are copied to tables of our own, which the last repair drops.

## Judged, and left

| Limit | Why it stays |
| --- | --- |
| An agent with no memory obeys a rival signed within a day | It has nothing to tell them apart by, and the rival can change nothing that is live |
| A store restored from a copy under a minute old may go unnoticed if the agents restart too | Closing it costs every agent a sync a second. Commands are always saved first |
| An address set by hand in a guest | No machine shows it before it is used |
| A daemon that shares neither the network nor the host name | It is another host, and needs its own agent. Holding it could stop a neighbour's services |
| nova killed, not held, in a hard reboot | No domain is there, and none will be until nova starts. The repair only locks such a VM |
| A silent host's neutron agent that starts anew | Nothing that we write can reach that host |
| A stolen replica has the key that enrols agents; the signing key and tokens cannot be withdrawn | They need keys that can be replaced, which is a design of its own |
