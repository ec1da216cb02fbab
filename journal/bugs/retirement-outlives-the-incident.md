# A retirement hid the host's successor

**Found by** an independent tester (a model). Fixed.

**How it showed.** A new machine took a retired host's name and cable, and had no agent yet. Backups and its switch named it, but the next rebuild read `complete`.

**Cause.** A retirement outranked every later backup and witness, unless a second backup had a VM on that host.

**Fix.** An incident's retirements, of hosts and of racks, end with the next backup or rebuild. A standby's end with the second backup, or with a rebuild that brings its own.
A name that nothing gives any more is forgotten with them. See [the decision](../what-ends-with-an-incident.md).

**Cost.** A scrapped host that the database still lists is waited for again.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
