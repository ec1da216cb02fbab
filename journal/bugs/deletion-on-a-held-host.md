# Deleting a server on a held host gave its volume to two guests

**Found by** an independent tester (a model), on real OpenStack 2025.1. Fixed.

**How it showed.** During a hand-back a customer deleted a server whose host was still held, and attached its volume to another. Two running guests then had one image, and the watch knew a cause for each change.

**Cause.** A held nova-compute sends no heartbeats, so after a minute the API takes its host for down. It then deletes "locally": it removes the ports and attachments itself, and leaves the guest for later.
That is nova's way with any dead host. But the hand-back makes thousands of live ones look dead while customers are let in.

| Option | Outcome |
| --- | --- |
| Date the heartbeat ahead | Impossible. nova takes the absolute age |
| `disable_terminate` | Dropped. It stops administrators too, but the API answers 204 and does nothing |
| `locked = 2`, with no `locked_by` | Built first, since a second repair would take an administrator's lock for the site's own. The tester then unlocked such a VM as its owner, on a host that stayed held, and deleted it |
| An administrator's lock, with 2 or 3 in `locked` | Built second, and taken out. nova refused a customer with 409, but an administrator passes any lock. And nova answers an owner's `lock` of a locked VM with success and writes nothing, so that lock ended with ours |
| **Write `last_seen_up` every ten seconds** | Built, and kept, since it also keeps failover quiet. It ends with the command |
| The same from a database event | Dropped. MariaDB's scheduler is off by default, a cluster runs an event on one node, and any outage of a minute leaves a gap |
| A `CHECK` on the task | Dropped. Adding one copies the table, and every deletion would end in an error 500 |
| **A trigger that writes the heartbeat when the task is saved** | Built. In Zed and 2026.2 the API saves `deleting` and only then reads the service. So it finds the host up, and sends the request, which waits |

The trigger refuses what cannot wait: an evacuation, whose check of the host comes before any write, and a deletion on a service that has never reported, whose heartbeats may be in memcached.
It passes over a host that is forced down. The repair clears that flag, so it is the operator's fresh word that the host is fenced, and the way to evacuate a dead one.
The watch's heartbeat is `report_count`, which only the daemon writes.

An independent tester (a model) found two holes in the first trigger, on real 2026.2.

| Hole | Now |
| --- | --- |
| It refused an evacuation only of a VM with no task. nova evacuates one with any, such as a stop that waits | Any task counts. For a VM that is `rebuilding` already, a second trigger refuses the migration's row. Refusing each update of that VM would have failed a second repair |
| `--cancel` dropped it, though the daemons stay held | It stays. The operator may then release them by hand, so it lapses after 66 heartbeats, the length of a watch |

With no lock, a customer's request can now wait on a VM whose record has the wrong host. Any request had excused that record in the forecast. Now only a move does.

**Cost.** The account must be able to create a trigger. While a host stays held, a dump has that trigger, so a repair of it is one transaction.
An API process that stalls for a minute between its two statements still takes the host for dead, as it would any live host.

**Tests.** tests/real/machines/test_openstacks_word.py, and both users on real nova in tests/real/cloud/planted_harms.py.
