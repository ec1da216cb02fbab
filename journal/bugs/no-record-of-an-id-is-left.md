# A caller's id passes for new once every record of it is out of reach

**Found by** reading. Fixed for request ids, which [now need an era](../ids-need-an-era.md). A UUID that a caller gives to two VMs is left to the caller's word.

**How it shows.** A chosen request id is granted after its refusal, or makes its deleted VM again. Or a random UUID is given to a second VM, while the first is on a silent host.
That takes one of these:

- The agents' disks go back together with the store's, within one generation.
- The store is new, or a copy from before its rebuild had settled, and no agent that answers remembers the history that is lost.
  With the same list of hosts, [a copy from before the rebuild is safe](silent-hosts-answer-an-inquiry.md) while the agents keep their disks.

**Why no fix is possible.** In the first, every disk and message is that of a power cut. In the second, they are those of a first rebuild, which must grant a random UUID
beside a dark rack. [Witnesses](../witnesses.md) cover every loss of which one that answers has a record. The rest ends only if such ids are never served.
An id with an era, with `vm` left out, is safe in both.

**Test.** tests/ledger/test_lost_history_and_vm_ids.py turns such an id down after each of 15 histories.
