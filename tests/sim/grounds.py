"""When the fourth rule lets a VM that no longer exists stay unknown. Only then may the operator abandon it."""

from math import inf

from rollcall.replica.facts.moves.stays import MOST_STAYS


class Grounds:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self._trimmed_without = {}  # By VM: the hosts that were silent when history dropped its last row.
        self._with_rows = set()
        self.history_lost()

    def history_lost(self):
        self._absent_after = {}  # By VM: how many stays it had had when it last read absent.
        self._answered = set()  # Hosts that have reported before any false word about them.
        self._held_since = {}  # By host and row of an attachment: the log position.
        self._here_at = {}  # By VM: the last call that a host answered with it, before it first left.
        self._all_told = {}  # By VM: where in the log every host had told of its last end.
        self._lacked_at = {}  # By volume and client: the last call that the storage node answered without that export.

    # What the store was told, and in which order.

    def note(self, reader, hosts, rows, held):
        truth, scanned_at = self.truth, self.sim.promises.owed.scanned_at
        self._answered |= self.sim.promises.owed.heard - self.sim.promises.owed.excused_hosts
        attached = [(host, row) for host, own in held.items() for table, row in own if table == "attachments"]
        self._held_since = {each: self._held_since.get(each, reader.index) for each in attached}
        for vm, own in ((name[1][0], own) for name, own in rows.items() if name[0] == "vms"):
            if own:
                self._with_rows.add(vm)
            elif vm in self._with_rows:
                self._with_rows.remove(vm)
                covered = {host for host, view in hosts.items() if view.status == "covered"}
                self._trimmed_without.setdefault(vm, set()).update(truth.boxes.keys() - covered)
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
        plane = self.sim.plane
        events = [(box, change) for box in self.truth.boxes.values() for each, change in box.journal if each == vm]
        lost = self.may_be_lost(vm)
        departures = [change for _, change in events if change.why == "migrated"]
        if departures or moving:
            if lost:
                return "events lost"
            unheard = self._trimmed_without.get(vm, ())
            if any(box.host in unheard and change.why == "migrated" for box, change in events):
                return "history trimmed"
            if sum("vms" in change.removed and "vms" not in change.added for _, change in events) > MOST_STAYS:
                return "too many stays"
        if counted := [change for change in departures if not change.migration]:
            if vm in plane.causeless:
                return "a stay ended with no cause"
            if any(change.removed["vms"][0][6] == "stopped" for change in counted) and self._has_idled(vm):
                return "its arrival never ran"
            if self._is_written_off(vm):
                return "a retired host may have sent it"
        deleted = any(change.why == "deleted" for _, change in events)
        if (lost or not deleted or vm in plane.causeless) and (trace := self._trace(vm)):
            return trace
        if vm in plane.aborted and self._trace(vm):
            return "an aborted copy"
        listed = {row[1] for row in self.sim.backup.get("vms", ()) if row[0] == vm}
        presumed = counted or self._is_written_off(vm) or listed - {box.host for box, _ in events}
        return "an export to elsewhere" if presumed and self._is_expected(vm) else ""

    def may_be_lost(self, vm):
        """One of its events. A clone that takes a silent agent's place makes its VMs seem to leave with no cause."""
        sim, owed = self.sim, self.sim.promises.owed
        return sim.plane.may_be_untold(vm) or any(
            box.host in owed.cloned or (box.host in sim.destroyed and at >= owed.scanned_at.get(box.host, -1))
            for box, at in self.truth.ends.get(vm, ())
        )

    def _has_idled(self, vm):
        return any(visit.seen and not visit.ran for visit in self.truth.visits(vm))

    def _is_written_off(self, vm):
        """The backup puts it on a host that was retired before it had reported."""
        sim, owed = self.sim, self.sim.promises.owed
        hosts = {row[1] for row in sim.backup.get("vms", ()) if row[0] == vm} - self._answered
        return not hosts.isdisjoint(sim.destroyed | owed.excused_hosts)

    def _is_expected(self, vm):
        """A volume that it alone can have is exported in vain to a host where it has not been since."""
        truth = self.truth
        volumes = {key[0] for table, key in truth.known if table == "attachments" and key[1] == vm} - truth.multiattach
        for volume, _, client, *_ in truth.boxes["st1"].table("exports"):
            visits = [at for box, at in truth.ends.get(vm, ()) if box.host == client]
            unvisited = max(visits, default=-1) <= truth.exported_at[volume, client]
            if volume in volumes and unvisited and truth.exports_in_vain(volume):
                return True
        return False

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
