# Witnesses that a lost history retired vouch for an old attestation

**Found by** an independent tester (a model). Fixed.

**How it showed.** Host a is attested as off when `data` is copied, and the empty hosts b and c then go off. The operator readmits a and retires b and c, as the refusal of a VM on a advised. A VM on a gets 10.1.0.9. The copies are restored while a is cut off, and b and c are back. The old attestation counts again, also after `epoch advance`, and a VM on b gets 10.1.0.9 too. If b and c stay up, it is refused.

**Promise.** No address is given twice, also after a restore.

**Cause.** Once all witnesses were retired, `witnesses.tick` appointed new ones, though none of the old had synced anything. The copy still asks only the old ones.

**Fix.** A witness leaves only while another is connected. The restored store has the same evidence as after a plain power cut in which b and c were off, so only the lost history can prevent this.

**The same mistake in the restored store.** To retire a witness that had not vouched freed random UUIDs, though it may have been the only one to hear that a dark host was back. Now each hypervisor must also have reported since, or be retired.

**Cost.** If every witness is gone for good, a host that is new or taken back gets no VM, and no other gets one with a caller's id. That ends when an agent starts under a witness's name, or with the incident.
If a host dies in a cold start beside a dark rack, random UUIDs wait for that rack.

**Bound.** A witness is known by its name. If the machine that had the name comes back after a restore, while its successor is silent, it vouches as before.

**Tests.** tests/outsider/test_retired_witnesses_vouch.py, whose set-up required the first grant and now requires exactly one of the two. tests/sim/test_suspension.py crosses the words on the host with those on the witnesses.
One case of tests/ledger/test_lost_history_and_vm_ids.py required the wrong answer, and now requires the refusal.
