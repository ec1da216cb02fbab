# The hand-back forgot a reserved address

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM was reserved and built on a host that sees no addresses. The database was lost again before the next backup, and the second rebuild gave its address out.

**Cause.** The return to standby dropped every reservation, but kept the backup from before the incident.

**Fix.** A reservation lets nobody build after the hand-back, but holds its parts until a backup has them. Two backups without them end it too, unless its VM may use them unseen.

**Cost.** A reservation that was never built keeps its address for up to two backups more.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
