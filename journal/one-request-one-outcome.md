# One request, one outcome

**Problem.** Refusals were kept by request id, and successes by VM id. A request that was created, sent again with other
terms and then with its own, answered `refused` while its VM ran. `provision --request order-77` drew a new VM id on each run,
and so made two VMs. And a caller's id `web-7` was granted while a dark host had a VM of that name.

**Other terms are an error, not a refusal.** `refused` promises that the request never makes a VM, which would be false of that
id. So the answer is 400 `request-reused`, and the ledger records nothing. Digests of the terms are kept in three tables (under
way, created, refused), so that a flood of refusals cannot make the store forget a success. Decision ids had the same fault: other
terms got the first decision's answer, as if they had taken effect.

**The VM id of a named request** is a hash of the request id and the store's id. A hash of the request id alone would need no
call for the status, but `order-77` of the lost store may be running in a dark rack under that very id.

**A chosen id.**

| Option | Why not, or why |
| --- | --- |
| Accept anything shaped like a UUID | Name-based and counted UUIDs are as easy to repeat as `web-7` |
| Trust the last roll call | A host counts as reachable for up to 10 s after it is cut off |
| **Version 4, or a roll call of everyone after the request** | Chosen. An attested host counts as silent, since it keeps its VMs |

These were settled on paper. **What it costs:** the presets' requests all use version-4 ids, so the rule refuses none of them on
`larkspur`. Any other id is refused for as long as one hypervisor is silent, which among 4,000 is nearly always. `name` takes
any text.

**Provisions in the audit log** have their own bound. They also take only the room that other records leave in a listing, since
a scheduler would otherwise fill the newest hundred within a second.
