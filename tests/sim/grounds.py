"""When the fourth rule lets a VM that no longer exists stay unknown. Only then may the operator abandon it."""

from math import inf


class Grounds:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self.history_lost()

    def history_lost(self):
        self._absent_after = {}  # By VM: how many stays it had had when it last read absent.
        self._held_since = {}  # By host and row of an attachment: the log position.
        self._here_at = {}  # By VM: the last call that a host answered with it, before it first left.
        self._all_told = {}  # By VM: where in the log every host had told of its last end.
        self._lacked_at = {}  # By volume and client: the last call that the storage node answered without that export.

    # What the store was told, and in which order.

    def note(self, reader, rows, held):
        truth, scanned_at = self.truth, self.sim.promises.owed.scanned_at
        attached = [(host, row) for host, own in held.items() for table, row in own if table == "attachments"]
        self._held_since = {each: self._held_since.get(each, reader.index) for each in attached}
        for vm, own in ((name[1][0], own) for name, own in rows.items() if name[0] == "vms"):
            for host in (claim.source.host for _, claim in own if not claim.ending):
                if host in self.sim.promises.owed.heard and scanned_at.get(host, inf) < truth.first_left(vm):
                    self._here_at[vm] = reader.answered(host)
            ends = truth.ends.get(vm, ())
            if ("vms", (vm,)) in truth.lives or not all(scanned_at.get(box.host, -1) > at for box, at in ends):
                self._all_told.pop(vm, None)
            elif ends:
                self._all_told.setdefault(vm, reader.index)
        if "st1" in self.sim.promises.owed.heard:
            exported = {(row[0], row[2]) for table, row in held.get("st1", ()) if table == "exports"}
            volumes = [key[0] for table, key in truth.known if table == "volumes"]
            lacked = {(volume, host) for volume in volumes for host in truth.boxes} - exported
            self._lacked_at |= dict.fromkeys(lacked, reader.answered("st1"))

    def read_absent(self, vm):
        if ("vms", (vm,)) not in self.truth.lives:
            self._absent_after[vm] = len(self.truth.known.get(("vms", (vm,)), ()))

    # The grounds.

    def of(self, vm, moving):
        """Only an event that its last host lost, or a last end with no cause, may need a human. Nothing does that was
        seen deleted last."""
        boxes, ends = self.truth.boxes.values(), self.truth.ends.get(vm)
        is_gone = ends and ("vms", (vm,)) not in self.truth.lives
        lost = self.may_be_lost(vm, [ends[-1][0]] if is_gone else None)
        if moving and self._was_missed_at_its_destination(vm):
            return "missed at its destination"
        if moving:
            return "never seen again" if lost and not self._was_seen_deleted(vm) else ""
        ends = [(box.changed_at[id(c)], c.why) for box in boxes for each, c in box.journal if each == vm and c.removed]
        is_deleted = bool(ends) and max(ends)[1] == "deleted"
        return self._trace(vm) if not is_deleted or (lost and not self._was_seen_deleted(vm)) else ""

    def _was_missed_at_its_destination(self, vm):
        """The store knows a departure only by where it was bound, and that host has lost the whole stay. So a copy
        that was deleted elsewhere may be a twin. See journal/bugs/flight-outlasts-its-hold.md."""
        claims = [claim for _, claim in self.sim.reader().rows(("vms", (vm,)))]
        bound_for = {claim.ending.destination for claim in claims if claim.ending and not claim.ending.migration}
        unseen = (bound_for & self.truth.boxes.keys()) - {claim.source.host for claim in claims}
        return any(self.sim.plane.may_be_untold(vm, self.truth.boxes[host]) for host in unseen)

    def _was_seen_deleted(self, vm):
        """The store has saved its true last end, from a host that saw it come."""
        if ("vms", (vm,)) in self.truth.lives or not (ends := self.truth.ends.get(vm)):
            return False
        (box, at), committed_at = ends[-1], self.sim.promises.history.committed_at
        told = [(c, box.changed_at[id(c)]) for each, c in box.journal if each == vm]
        rows = (claim for _, claim in self.sim.reader().rows(("vms", (vm,))) if claim.source.host == box.host)
        saved = (claim.ending.log_index for claim in rows if claim.ending and claim.ending.why == "deleted")
        came = any("vms" in change.added and "vms" not in change.removed for change, _ in told)
        return came and told[-1][1] == at and any(committed_at.get(index, 0) > at for index in saved)

    def may_be_lost(self, vm, boxes=None):
        """One of its events, on these machines or on any. A clone that takes a silent agent's place makes its VMs seem
        to leave with no cause."""
        sim, owed = self.sim, self.sim.promises.owed
        return any(sim.plane.may_be_untold(vm, box) for box in boxes or self.truth.boxes.values()) or any(
            box.host in owed.cloned or (box.host in sim.destroyed and at >= owed.scanned_at.get(box.host, -1))
            for box, at in self.truth.ends.get(vm, ())
        )

    def _trace(self, vm):
        truth = self.truth
        ports = [stay.row for name, stays in truth.known.items() if name[0] == "ports" for stay in stays]
        ports = [row[0] for row in (*ports, *self.sim.backup.get("ports", ())) if row[2] == vm]
        volumes = [key[0] for table, key in truth.known if table == "attachments" and key[1] == vm]
        if any(map(truth.binds, ports)) or any(map(truth.exports_in_vain, volumes)):
            return "a trace"
        exports = [(row[0], row[2]) for row in truth.boxes["st1"].table("exports") if row[0] in volumes]
        proven = self._absent_after.get(vm) == len(truth.known["vms", (vm,)])  # No latecomer undoes that.
        return "a latecomer" if not proven and any(self._is_taken_over(vm, *each) for each in exports) else ""

    def _is_taken_over(self, vm, volume, client):
        """The export may be older than the VM's departure, and no VM that uses it is known to have come before."""
        if self._lacked_at.get((volume, client), 0) > self._all_told.get(vm, inf):
            return False
        left = self.truth.first_left(vm)
        for life in map(self.truth.lives.get, self.truth.attached(volume)):
            for (box, row), since in life.holders.items():
                all_along = not since and life.seen_at <= left
                before = self._held_since.get((client, row[:-1]), inf) < self._here_at.get(vm, 0)
                if box.host == client and (all_along or before):
                    return False
        return True
