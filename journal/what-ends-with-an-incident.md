# What ends with an incident

**Problem.** The return to standby cleared the fields that someone had thought of. Testers found five that acted in the next incident, and one that was
cleared too soon: [open requests](bugs/old-request-makes-its-vm.md), [retirements](bugs/retirement-outlives-the-incident.md) of hosts and of racks,
[notes](bugs/note-outlives-the-incident.md), [what was set aside](bugs/set-aside-outlives-its-mending.md), and [reservations](bugs/hand-back-forgets-a-reservation.md).

**Decision.** What allows something ends with its incident. What holds something lasts until a backup holds it. `decide/incidents.py` has the rules.
tests/ledger/test_lifetimes.py says how long each stored field lasts, and fails for a field that it lacks.

| Option | Why not |
| --- | --- |
| Check a job's generation wherever an order is sent | A new grant restamps it, by two ways. A cold start already had a phase for jobs that only reports may decide |
| Let `HandedBack` clear more | An old log would replay differently, and a later grant in it would be an illegal transition. So these are new effects, and a rebuild from a standby of 0.5.0 ends its jobs too |
| Have `handback --backup` give that backup to the standby | `--repair` and `--no-compare` have none, and the command may be dead by then |
| Only fail `readiness` until the next backup | A rebuild meanwhile would still give the address twice |
| End a retirement only when a name leaves the backup and comes back | A replacement can take the name between two backups |
| End all retirements at the hand-back | The store still has the incident's backup then, so the standby would show all that was written off as unknown. They end with the next backup or rebuild |

**Cost.** A scrapped host that the database goes on listing, or a rack that a subnet goes on reaching, must be retired again in each incident.

## Checks

**Three incidents in a row.** tests/outsider/test_incidents_in_a_row.py takes one store of three real replicas through them, under a load of provisions. It kills the leader or all replicas,
and a host in the middle of a create. No agent got an order of an ended incident, in either of two runs, the last at de183d42. It has no pauses or cuts.

**The testers' 19 scripts** on ended incidents, fences and revocations ran at ddf2c1b9. All controls were right, and 17 scripts.

| Script | What happened |
| --- | --- |
| `new_key_hides_earlier_members` | It showed its bug. The copy runs `epoch renew` from the client with the old key, which [exited 0 and is now refused](bugs/new-key-hides-earlier-members.md). With a client of the new key, as the manual says, it is right |
| `assignment_leaks_into_next_incident` | Its set-up found an item in the queue just after the cloud read `complete`, and stopped. Which item is not known. It was right once before, and in three runs afterwards that were to show the item |
