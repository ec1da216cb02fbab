# After a restore, a removed replica was a voter again

**Found by** an independent tester (a model). Fixed.

**How it showed.** One replica was down during a replacement. The other machines were lost and enrolled again, and all were restored from a
snapshot. The survivor's older members won, and the cold start waited for the removed replica.

**Cause.** Members that come from the site's documents have no leader's stamp, so any saved configuration outranked them.

**Fix.** Among replicas that are restored and have met no leader, the site's members outrank a configuration that has missed one of their
admissions or removals and has none that they lack. The same holds within one folder, for an old `data` beside new credentials. The site's
members also took a spare's successor for a voter, since they ignored `replaces`.

**A wrong first fix.** It replaced the survivor's members whole, and a second tester showed that this lost its zones and gave a dead voter
back the vote that a spare had taken. The site's missing changes are now applied to the survivor's members.

**Not chosen.** A high stamp for the site's members. An old copy of `authority` would then outrank a survivor that knows more, and one
restored replica could change the voters of a running quorum.

**Cost.** One more field in `Configure`, which earlier releases skip. A survivor that knows of a change, but not of its end, still wins. The
cold start then waits for the outgoing voter, or for an override. That is open, with an expected failure.

**Test.** tests/log/test_site_members.py. The tester's script now passes.
