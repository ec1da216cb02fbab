# A replacement never rejoined once the first replicas had gone

**Found by** an independent tester (a model). Fixed.

**How it showed.** It waited for the others to say that it is a member.

**Cause.** They went by the last word of its dead process, which had the newest members.

**Fix.** A member that is not heard is sent the members with each heartbeat.

**Cost.** None known.

**Tests.** tests/log/test_recoveries.py.
