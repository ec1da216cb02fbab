# Changing a rule that the log depends on

**Problem.** A decision or a reservation is checked when it is applied, and again on every replay. Version 0.3.0 changed the rules
for cables and for moves. A log written by 0.2.0, with one scrapped host and a rack without cables, then replayed differently: a seal
was gone, and a request that had been `created` read `refused` while its VM ran. In mid-upgrade the replicas differed in the same way.

| Option | Result |
| --- | --- |
| Each reservation and decision names its rules (built) | It mended replay for cables. But moves are judged when rows merge, not when an entry asks. And 0.2.0 skips the field, so a decision sent to the one upgraded replica set the replicas apart |
| Check by the old rules for ever, and by the new ones before proposing | Sealing or releasing everything picks its subnets when it is applied, so those would keep the old wrong answers |
| New rules only in a store that 0.3.0 ordered | An upgraded store would keep them all |
| One set of rules at a time, changed in the log | **Chosen** |

The ledger starts with the first rules, which are in `first_rules.py`. A first order written by 0.3.0 changes them. So does an entry
that follows the last of the replicas' announcements. An announcement is a `Warm` of generation -1, because 0.2.0 passes over that and
stops at any new kind of entry. They are repeated until the change: at first each was made once, and an old replica's snapshot forgot them.
Until then nothing is paced, and `status` says why. Pacing needed that anyway: an upgraded replica that was read while it
replayed an old rebuild proposed a `Pace`, which stops every older store.

**Check.** 0.2.0 wrote 478 logs, half by its fuzzer and half by its simulation's `medium` profile, and both versions replayed each. They
agree on every verdict, scope, request and decision. With the new rules throughout, 27 differ.

**What remains.** A replica that is never upgraded keeps the store on the first rules. One small change is not gated: when kept
history is reviewed, which matters only if a deleted VM's id is used again.
A rebuild that 0.3.0 orders in mid-upgrade changes the rules at once, which an older replica does not notice.
