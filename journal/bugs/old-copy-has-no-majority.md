# A copy of `data` was of no use once most voters had been replaced

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** All machines were lost, and the only copy was from before two of three voters were replaced. `override` wanted a majority of
the copy's voters, and `enroll replica` makes no folder for a removed one. A snapshot of the same age did lead to a serving store.

**Cause.** Only a snapshot's restore goes by the members that the site knows.

**Fix.** `snapshot save --from-data` makes a snapshot of any replica's copy, and leaves the copy untouched.

**Not chosen.** Letting `override` take the site's members. The replicas run then, so those members would need a version above a leader's,
which could reach a quorum that is merely cut off.

**Cost.** A new option, and room for a second copy while it runs.

**Test.** `test_a_copy_of_data_and_the_authority_are_enough_after_replacements` in tests/outsider/test_members_through_faults.py.
