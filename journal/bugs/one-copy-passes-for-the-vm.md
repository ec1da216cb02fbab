# Lists and the report show one copy of a VM as the VM

**Found by** an independent tester (a model), in Chromium. Open.

**How it shows.** A VM runs on two hosts, and one is cut off. It reads `unknown (unreachable)` with one host, which may be the one that answers.
And where two copies differ in name, project or size, search, lists and the report give one copy's, unmarked. The state is `unknown` in both cases.

**Cause.** `verdicts.judge` says `conflict` only while two sides answer. A reading and a row of the export hold one side's fields, and do not say which are disputed.

**What a fix takes.** Readings and the export must name the disputed fields, whatever the reason. None has been tried.

**Tests.** Two expected failures in tests/report/test_claims.py.
