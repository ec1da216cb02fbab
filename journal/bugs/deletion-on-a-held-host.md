# Deleting a server on a held host gave its volume to two guests

**Found by** an independent tester (a model), on real OpenStack 2025.1. Fixed but for what remains, below.

**How it showed.** During a hand-back a customer deleted a server whose host was still held, and attached its volume to another. Two running guests then had one image, and the watch knew a cause for each change.

**Cause.** A held nova-compute sends no heartbeats, so after a minute the API takes its host for down. It then deletes "locally": it removes the ports and attachments itself, and leaves the guest for later.
That is nova's way with any dead host. But the hand-back makes thousands of live ones look dead while customers are let in.

| Option | Outcome |
| --- | --- |
| Date the heartbeat ahead | Impossible. nova takes the absolute age |
| `disable_terminate` | Dropped. It stops administrators too, but the API answers 204 and does nothing |
| `locked = 2`, with no `locked_by` | Built first, since a second repair would take an administrator's lock for the site's own. The tester then unlocked such a VM as its owner, on a host that stayed held, and deleted it |
| **An administrator's lock, with 2 or 3 in `locked`** | Built. nova refuses a customer with 409. It lasts if the command dies. The number says whose lock was there before, also to a second repair |
| **Write `last_seen_up` every ten seconds** | Built too. An administrator passes any lock. That deletion now waits for the host |

The watch's heartbeat is `report_count`, which only the daemon writes.

**Cost.** A customer's other requests for such a VM fail instead of waiting.

**What remains.** An administrator can still override the lock while no command runs. And nova answers an owner's own `lock` of such a VM with success, but records nothing, so it ends with ours. Each has an expected failure.

**Tests.** tests/real/machines/test_openstacks_word.py, and both users on real nova in tests/real/cloud/planted_harms.py.
