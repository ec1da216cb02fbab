# A snapshot could not be restored on new machines after replacements

**Found by** an independent tester (a model). Fixed.

**How it showed.** The restored replicas waited for removed ones for ever.

**Cause.** Neither the snapshot nor a newly enrolled folder had the members.

**Fix.** `enroll replica` writes the site's admissions and removals to `credentials/site`. A restore with no `members` file makes one from them,
which any configuration that a leader made outranks.

**What lost.** Members in the snapshot would miss later changes, and the files of 0.5.0.

**Cost.** Zones and votes are then as at each replica's admission.

**Tests.** tests/outsider/test_members_through_faults.py.
The tester's script and its control now pass.
