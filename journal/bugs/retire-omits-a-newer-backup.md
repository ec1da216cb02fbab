# `retire` did not list the VMs of a newer backup

**Found by** an independent tester (a model). Fixed.

**How it showed.** An agent died in standby on an empty host, and the next backup had three VMs there. `retire` said "nothing on record" and did not ask, and `diff` called them `gone`.

**Cause.** Any report of a host was taken to be newer than the backup.

**Fix.** A host that fell silent before a standby's backup counts as unheard, for its losses and for what may be released (`absences.predates_the_backup`).

**Cost.** What the backup puts on such a host is held as if the host had never reported.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
