# A revoked operator removed a replica

**Found by** an independent tester (a model). Fixed.

**How it showed.** It asked a follower whose store was paused.

**Cause.** Changes of members go straight to the log, which knows of no client's revocation.

**Fix.** The API first has its store catch up with a quorum, and checks the certificate again. So every revocation that was acknowledged
before the request counts. `draft` and `write-off` are checked again after their read too.

**Cost.** One more read for each change, and a replica whose store is down takes none.

**Tests.** tests/outsider/test_members_through_faults.py.
The tester's script and its control now pass.
