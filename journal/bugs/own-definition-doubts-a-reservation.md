# A reservation with `volume_project` is put in doubt by its own VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A volume names no project, and a VM of project p had it last. It was reserved for a VM of q, with `volume_project` p.
Once the builder had defined that VM, a repeat said `uncertain`, "Volume v belongs to project q", and suggested a cancel.
10e35fd7 says `reserved`. So does this version if the volume names p.

**The promise.** A repeat says `reserved` while the grant stands. A builder that asks again before it starts the VM can never go on.

**Cause.** `objection` in `rules/grants/reservations.py` now calls `check_owners` for a defined VM too. By then that VM is the volume's last user.

**Fix.** `check_owners` leaves the request's own VM out when it finds the owner. It costs nothing.

**Test.** tests/outsider/test_own_definition_doubts_a_reservation.py
