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

## Chosen ids, broken creates and late decisions

You may choose an id of another form, such as `order-77`. The store cannot tell whether that is new, so after a cold start it waits for
those hosts too. Before any, only a grant waits, for its subnet's reach, and not in a subnet that has a registrar or that you have added.

If a create breaks off half way, or its agent dies after [getting leave](../docs/agents.md#the-state-file) to begin, nobody may know whether it made a VM. The request then stays `uncertain`,
keeps its address and volume, and is in `rollcall queue`. It becomes `created` once the whole VM is reported running. After an
agent's restart under libvirt, it goes on by itself if the VM is defined and has never run, or if every hypervisor answers, none has
the VM, and [libvirt's log](../docs/machines.md#libvirt) proves that it never ran. Otherwise delete what it has half
made, and run `rollcall abandon VM`. The answer is then `uncertain` for good, with the code `abandoned`.
The queue offers `plan delete` only for a VM that the request is shown to have made. Any other VM with that id may be somebody else's, and `abandon` leaves it as it is.

A decision with no `after` counts as made when its connection was opened or last answered. If its subject has been decided since then, it gets 429
and changes nothing. Send it again if you still mean it. A serving replica holds each TLS handshake until its store has caught up,
so that what you decided at another replica before you dialled counts as earlier. That covers a lag of 1.5 s. The hold lasts 2 s at most, so allow more than that to connect.
The subject is its hosts or racks, the roster, or otherwise the same terms.
