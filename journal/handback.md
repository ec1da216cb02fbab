# Handing the cloud back

## The problem

An independent tester (a model) used 0.4.0 as a hosting company would. It could fence a cloud but not give it back. No command closed
provisioning. Checking the reloaded database meant `rebuild --replace-backup`, which erased the incident's baseline. Of 36 VMs whose
running copy the tester had deleted, `diff --project` listed none. OpenStack's checklist ended with "kill the held daemons", on all hosts
at once and with nobody watching.

## Who drives the batches

| Option | For | Against |
| --- | --- | --- |
| The command, with an `unhold` plan for each batch | No new state in the ledger | If the command dies, a released batch runs unwatched. An approval dies with its agent's process, so holding again needs the key at that very moment |
| **The leader, under one signature** | It goes on through any crash | A new signed document, and eleven effects |

The first was ruled out on paper and not built. A `Permit` names the store and the generation, so a later incident's agent refuses it. It does
not name the agent's process, since agents may restart during a hand-back that lasts hours. The price: within the same generation and
day, a restarted agent would take it a second time. The store never sends it again after a stop.

## Releasing is killing

SIGCONT lets a daemon go on with an order from before the loss. So the default is SIGKILL, as the checklist always said. Who starts it anew?

- Running its old command line was ruled out: the agent would have to reproduce its user, environment and namespaces.
- `systemctl restart` of the daemon's control group is wrong where that group is the container engine's. The agent restarts a service only if the daemon is its main process, and refuses if a guest runs inside it.
- Anything else is left to its supervisor. The store does not assume that there is one: the watch begins when the daemon is reported running. With no supervisor, the first batch, of one host, stops the hand-back.

The systemd path is tested against a stand-in only. The labs have no systemd.

## What counts as a change

Any row of the batch's hosts that came or ended after the batch began, but for the host's own row and its cables. The ledger already keeps
both in the log's order, so no baseline is saved, a new leader needs no memory, and a VM that stopped and started between two scans counts.
Watching every host was ruled out: among 120,000 VMs some guest always shuts itself down. Only neutron's server, which acts from afar, has all hosts watched.

That first rule was wrong, and the first run on a real OpenStack showed it. neutron's DHCP agent restarts each dnsmasq as it starts, so three addresses of the
network node vanished 12 s after its release. The batch was held within a second, between the stop of dnsmasq and its start: the watch itself took DHCP down.
So only the columns of VMs, ports, volumes and attachments count at once. Anything else counts if it still differs after a minute, and no batch passes while something does.
Ignoring those tables instead would have missed a removed lease or a reopened firewall.

The second run stopped too: DHCP gained the two addresses of a deleted VM, which the repair keeps on purpose. So a new entry is no change if no guest has its address or port.
The third stopped because the same addresses rejoined their security group, in every firewall. So a group's members that no guest has do not count either.
Since every port of a batch may then change, the leader now goes through each row once, and not through all since the batch began at each turn.

A watch that ends in silence proves nothing, and the daemon may be the cause. So a batch passes only with a roll call at its end.

## Dark hosts

Waiting for them would keep a store out of standby for as long as a rack is down. Releasing them unasked when they return is wrong too: the reloaded
database has not seen their VMs. So they are left held and named. A standby has no generation and cannot command, so a later `handback`
signs a new one, with provisioning closed in the same entry. That also fences a host that was dark throughout, which would otherwise obey the old controller for ever.

## Comparing on a copy

Uploading the second database needs either the log, which "changes nothing" forbids, or a second way to send hundreds of megabytes to one replica.
The snapshot route existed. So the command loads a snapshot, replaces its backup by the ordinary entries, and calls `diff`. Made-up ids are joined by the same code as ever.

`diff` alone would call too much equal. A host that never reported, and that the new database leaves out, has no row on either side. So silent and unsure hosts,
and an unproven list of hosts, are findings of their own. It would also call too much different: an address that the store holds reserved is not a fault in a database that keeps it.

Even so the first version passed too much, as independent testers (models) showed: a second row for one address, a reserved address on another customer's port,
a subnet that no machine shows with another range or no gateway. The rule is now that what no machine shows must be as the store has it, or it is `unknown`.

## Customers' reports

A diff cannot show a deleted duplicate, since the VM is as in the backup. So each step is recorded with its owner when it is sent, and becomes a deed with its outcome.
`diff --project` leaks: an address that passed between two customers shows the former port to the new owner, and nothing to the former. Each side of a
difference now goes only to its own owner, with a fixed list of columns.

## At Larkspur's size

One run of `rollcall drill --preset larkspur --script incident --seed 1 --agents-per-process 30` kept all 27 promises. It had 20 cores that were
shared with other work, at a load average of up to 180, so its times are upper bounds. The loss came before every agent had reported to the standby. The script now waits for that.

| Step | Time |
| --- | --- |
| Close, drain and write the export, about 280,000 changes and 1,690 reports | 47 s, of which about 19 s went on the reports' files |
| `compare` | 13 s, and about 2 GB in the command that also exports |
| Release some 4,000 hypervisors with `--watch 2`, through a kill of every replica | 62 s |

With the default watch, Larkspur's 19 batches would take three and a half hours. With a dark rack and no roster, the store's own export had 63,957 findings, all `unknown`.

## Two later finds

`compare` held a VM only to the store's backup. So one made in the incident could be reloaded under another customer, although its request names the project. Now the request counts too.

Scopes went on reading `open` after provisioning had closed. Calling them all `blocked` would have hidden `complete`, which the export and the repair need.
So `open` becomes `blocked`, and a `complete` scope says that it takes no provisions. In standby they were `blocked` already.

## A fresh seed at Larkspur's size

The same drill with `--seed 21279372` kept 26 of its 27 promises. `compare` called one address of the store's own export "only in database", while the store read it `unknown`.
Its last VM had been deleted, but the store's backup had it on an earlier port, which a dark rack kept in doubt. Replacing the backup in the copy took that ground away.
Now nothing that the store has unconfirmed is called gone. The last test of `tests/handback/test_compare.py` failed without that. The drill has not been run again.
