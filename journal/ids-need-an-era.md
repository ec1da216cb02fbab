# A request id with no era is turned down

## Problem

An id such as `order-77` says nothing of when it was first sent. [Witnesses](witnesses.md) let the store serve one where it could show that no history was lost. Three things were left:

- [The id passed for new](bugs/no-record-of-an-id-is-left.md) if every record of it was gone. A refused request could make a VM, and a deleted VM could be made again.
- It waited for every hypervisor, so it never worked beside a dark rack, which is the main case.
- After any loss [it stayed `uncertain` for good](bugs/chosen-id-stays-uncertain.md). The simulator counted those requests as granted, which hid 20 of 141 plain ones.

## Options

| Option | Result |
| --- | --- |
| Keep it, and state the assumption | A wrong answer stays, for a path that fails in the main case anyway |
| Put the present era in front of the id, in the client or the store | It looks effortless, but a repeat after a cold start becomes a second request, and makes a second VM |
| Treat it as an id of an unknown era, which lapses | Safe, and no new code. But the caller waits for every hypervisor, only to be told to ask again under a new id, which it would choose alike |
| Answer `refused` | That promises that the id never made a VM. 0.6.0 may have served it in a history that is lost |
| **A 400 error at once, which is no outcome** | Chosen |

## Design

`outcomes.is_of_another_era` is true of such an id, so it takes the path of any late repeat: no entry in the log, and an answer from what is saved or reported.
If the store has an outcome, an open job, a reservation, a port, a marked VM or a row of the backup for it, that is told as before. Otherwise it gets `request-id-has-no-era`.
Entries of format 4 and earlier still open jobs for such ids, or 0.6.0's logs would not replay.

`rollcall request-id` prints an id for a script that wants to save it first. An estate cannot know the era, so the drill treats `--request` as a label.

Gone are `novelty.of_chosen_ids`, `repeats.may_be_a_repeat`, `Gaps.untold` and `may_have_lost`, the call of three witnesses before a refusal was told, and `request-ambiguous`.
The witnesses stay for random UUIDs as `vm`. `terms.is_contested` stays for a request that 0.6.0 left open.

## Costs

- A program that sends its own ids stops working until it joins the era to them.
- A store that was upgraded [gives the error only once its hypervisors have answered](bugs/old-id-is-told-never.md).
- A caller may still send one random UUID as `vm` under two request ids. The store takes the caller's word that it is new.

## Tests

Tests that used such an id only as a name now have one with an era. Those that were about serving it are gone, and tests/ledger/test_reused_is_final.py has what 0.6.0 left behind.
The simulator's progress check has lost its excuse for these ids. A first guess was that only a dozen process tests would change. It was 35, since an id that lapses gives `ignored`, and since several asserted only "not created", which the new error would have met without testing anything.
