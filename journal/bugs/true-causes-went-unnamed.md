# Six commands named the wrong cause, or none

**Found by** independent testers (models), from the manual alone. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Empty hosts that had rebooted gave `no-room`, and `status`, `doctor` and the alerts saw nothing | Placement dropped each host's obstacle, and only the queue read `unfit` | The refusal is that of a host which has room. The roll keeps the set of such hosts, for a notice and a metric |
| After an upgrade of the replicas, the queue offered to retire every rack | The gateway's reason reached only the audit log | The store notes the version for 150 s. The queue names it, and `attest` and `retire` refuse |
| A missing `ovs.relay` was named only after the hold, and the repair then said "Still open: 0" while it withheld every range | A host had one cause, and old daemons came first. The verdict counted only differences | Such a host is in both items. The message has the syntax. The verdict repeats what is withheld |
| `seal --all` printed "Sealed 0 subnets:" and exited with 0 | It passed over subnets without a word | It names them and the first one's obstacle, and exits with 1 if it sealed none |
| `plan stop NAME` found nothing to do | An id that nothing names is absent | That is refused, as is an unknown `--host` |
| `list` hid project 2 of VM 2 | Repeats were dropped by value | They are dropped by column, also in `diff`, `compare` and the console |

**Why the version is read from the reason's text.** A gateway of 0.6.0 already sends it. A test feeds a real `Link` an old frame, so the two cannot part.

**Why `seal --all` is no refusal.** Exit code 3 would make the drill's checker unable to tell it from a seal that is wrongly refused, and would break callers of the API that read `count`.

**Cost.** A refusal for want of room looks at the hosts in reach once more. A host that is switched off with an old agent can be attested only 150 s later.

**Tests.** tests/ledger/test_true_causes.py.
