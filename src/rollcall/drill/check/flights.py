"""Rule 4: whether a VM that no host shows may be in the air, or has left a trace."""

from collections import defaultdict
from functools import cached_property
from itertools import islice

import numpy as np

from rollcall.drill.check.files import Ints, Key, Row, among, blend
from rollcall.drill.check.fleet import NEVER
from rollcall.drill.check.subnets import Subnets
from rollcall.drill.check.truth import Life, Truth, stays
from rollcall.drill.check.view import View


class Flights:
    def __init__(self, truth: Truth, subnets: Subnets) -> None:
        self.truth, self.subnets, self.fleet, self.files = truth, subnets, truth.fleet, truth.files

    def owners(self, table: str, row: Row) -> set[str]:
        """The VMs that a row is, or was, part of."""
        if table != "ips":
            return {row["vm"]} - {""} if table in ("vms", "ports", "attachments") else set()
        port = (row["port"],)
        rows = [life.row for life in self.truth.lives("ports", port)] + self.files.backup["ports"].find(port)
        return {each["vm"] for each in rows} - {""}

    def may_be_open(self, vm: str, view: View) -> bool:
        """It may be held, or it left by migration and the store may not have seen it since."""
        visits = stays(self.truth.lives("vms", (vm,)))
        for left in (stay[-1] for stay in visits if stay[-1].why != "deleted" and stay[-1].may_be_seen(view)):
            if left.died <= view.done and self._may_be_held(left, view):
                return True
            has_ended = left.died <= view.done or view.may_have_dropped(left.host)
            has_migrated = has_ended and (left.departs or left.row["power"] == "migrating-out")
            if has_migrated and not any(self._is_sighting(stay, left, view) for stay in visits):
                return True
        return False

    def _may_be_held(self, left: Life, view: View) -> bool:
        """An agent that was away holds it from its return."""
        host = left.host
        since = max([left.gone, *(end for start, end in host.troubled if start <= view.done and end < NEVER)])
        return bool(host.gap_s) and view.fresh(host) < since + host.gap_s and not view.surely_dropped(host)

    def _is_sighting(self, stay: list[Life], left: Life, view: View) -> bool:
        first, last = stay[0], stay[-1]
        if last is left or last.died < left.died < NEVER or self.fleet.rollbacks or self._forgets(first, last):
            return False
        is_final = last.why == "deleted" or not (last.departs or last.row["power"].startswith("migrating"))
        may_have_ended = last.died <= view.done or view.may_have_dropped(last.host)
        came = first.born > self.fleet.settled and view.fresh(first.host) >= first.sure
        return came and (is_final or not may_have_ended)

    def _vanished(self, vm: str, view: View) -> list[Life]:
        """The last rows of its stays that ended with no cause."""
        last = (stay[-1] for stay in stays(self.truth.lives("vms", (vm,))))
        return [life for life in last if life.died <= view.done and life.why not in ("deleted", "migrated")]

    def may_be_a_copy(self, vm: str, view: View) -> bool:
        """What a host reports, since the VM left another with no cause. If that was before the order, the copy is
        bare: any port or attachment of its own would take the place of the backup's."""
        hosts = {life.host.name for life in self.truth.lives("vms", (vm,))}
        moved = any(row["host"] not in hosts for row in self.files.backup["vms"].find((vm,)))
        bare = moved and not (self._rows_with("ports", "vm", vm) or self._rows_with("attachments", "vm", vm))
        return bare or bool(self._vanished(vm, view))

    def _forgets(self, first: Life, last: Life) -> bool:
        """Its agent may have missed the beginning or the end of this stay."""
        moments = [(first.born, first.sure), (last.died, last.gone)]
        lapses = first.host.lapses
        return any(
            a <= end + self.fleet.settled and start <= b for a, b in lapses for start, end in moments if start < NEVER
        )

    def may_have_trace(self, vm: str, view: View) -> bool:
        """One that the store may know of, or one on a registrar or storage node that it may never have heard."""
        if self._surely_deleted(vm, view):
            return False
        volumes = [key[:1] for key in self._known("attachments", vm, view, surely=False)]
        names = {row["host"] for key in volumes for row in self.files.backup["volumes"].find(key)}
        hosts = [self.fleet.hosts.get(name) for name in names]
        hosts += [life.host for key in volumes for life in self.truth.lives("volumes", key)]
        for (port,) in self._known("ports", vm, view, surely=False):
            listed = [row["subnet"] for row in self.files.backup["ips"].find((port,), ("port",))]
            subnets = {*listed, *(key[0] for key in self._rows_with("ips", "port", port))}
            hosts += [self.subnets.get(name).registrar for name in subnets]
        return any(host and view.fresh(host) == -NEVER for host in hosts) or bool(self.trace(vm, view, surely=False))

    def _surely_deleted(self, vm: str, view: View) -> bool:
        lives = self.truth.lives("vms", (vm,))

        def was_told(life: Life) -> bool:
            """An agent also tells of what came and went."""
            passed = life.born > self.fleet.settled and view.fresh(life.host) >= life.gone and not self.fleet.rollbacks
            return passed or life.surely_seen(view)

        if not (lives and all(life.why and was_told(life) and not life.host.lapses for life in lives)):
            return False
        last = max(lives, key=lambda life: life.died)
        return last.why == "deleted" and view.fresh(last.host) >= last.gone

    def trace(self, vm: str, view: View, surely: bool) -> Life | None:
        """A binding or export that is left of a VM which nobody saw deleted."""
        if self._may_be_ended(vm, view) if surely else self._surely_deleted(vm, view):
            return None
        return next((life for life in self._traces(vm, view, surely) if _held(life, view, surely)), None)

    def really_has_trace(self, vm: str, view: View) -> bool:
        """On the machines, whether or not the store has heard of it."""
        volumes = [volume for volume, _ in self._known("attachments", vm, view, surely=True)]
        exports = [life for volume in volumes for life in self.truth.lives("exports", (volume,))]
        users = ((life, self.truth.attachments_on(life.row["volume"], life.row["client"])) for life in exports)
        unused = [life for life, lives in users if not any(each.born <= view.done <= each.gone for each in lives)]
        traces = self._bindings(vm, view, surely=True) + unused
        return not self._may_be_ended(vm, view) and any(life.sure <= view.sent <= life.died for life in traces)

    def _may_be_ended(self, vm: str, view: View) -> bool:
        vouched = any(self.fleet.acted(verb, view.done) for verb in ("abandon", "retire"))
        return vouched or any(
            life.born <= view.done and life.why == "deleted" for life in self.truth.lives("vms", (vm,))
        )

    @cached_property
    def trace_marks(self) -> Ints:
        """By VM, a number that is equal for those that only the backup has and whose traces are alike. Else 0."""
        live, backup = self.files.live, self.files.backup
        fates = self.fleet.fate_codes
        ips, exports = live["ips"], live["exports"]
        by_port = np.zeros(len(ips.words["port"].texts), np.int64)
        bound = self.subnets.bindings(ips)
        np.add.at(by_port, ips.columns["port"][bound], blend(fates[ips.columns["host"][bound]] + 1))
        used = blend(live["attachments"].columns["volume"], live["attachments"].columns["host"])
        explained = among(blend(exports.columns["volume"], exports.columns["client"]), used)
        by_volume = np.zeros(len(exports.words["volume"].texts), np.int64)
        kinds = blend(fates[exports.columns["host"]] + 1, fates[exports.columns["client"]], explained)
        np.add.at(by_volume, exports.columns["volume"], kinds)
        changed = {key[:1] for table, key in self.truth.changed if table == "attachments"}
        codes = np.array([exports.code(("volume",), key) for key in changed], np.int64)
        by_volume[codes[codes >= 0]] += blend(codes[codes >= 0] + 1)  # Another VM may have come to an export since.
        # A registrar or storage node that is silent may hide a trace.
        troubled = [bool(name and self.fleet.host(name).troubled) for name in ips.words["host"].texts]
        doubts = blend(fates + 1) * np.array(troubled)
        registrars = (self.subnets.get(name).row["registrar"] for name in ips.words["subnet"].texts)
        by_subnet = doubts[[ips.code(("host",), (name,)) for name in registrars]]
        np.add.at(by_port, backup["ips"].columns["port"], by_subnet[backup["ips"].columns["subnet"]])
        for volumes in (live["volumes"], backup["volumes"]):
            np.add.at(by_volume, volumes.keys, doubts[volumes.columns["host"]])
        marks = np.zeros(len(live["vms"].words["vm"].texts), np.int64)
        np.add.at(marks, backup["ports"].columns["vm"], by_port[backup["ports"].keys])
        np.add.at(marks, backup["attachments"].columns["vm"], by_volume[backup["attachments"].columns["volume"]])
        marks[live["vms"].keys], marks[0] = 0, 0
        return marks

    def _bindings(self, vm: str, view: View, surely: bool) -> list[Life]:
        found = []
        for (port,) in self._known("ports", vm, view, surely):
            if not surely and any(life.surely_held(view) for life in self.truth.lives("ports", (port,))):
                continue
            for key in self._rows_with("ips", "port", port):
                registrar = self.subnets.get(key[0]).registrar
                lives = self.truth.lives("ips", key)
                found += [life for life in lives if life.host is registrar and life.row["port"] == port]
        return found

    def _traces(self, vm: str, view: View, surely: bool) -> list[Life]:
        found = self._bindings(vm, view, surely)
        for volume, _ in self._known("attachments", vm, view, surely):
            found += self._unexplained(volume, view, surely) or self._taken_over(vm, volume, view, surely)
        return found

    def _taken_over(self, vm: str, volume: str, view: View, surely: bool) -> list[Life]:
        """One of the volume's exports whose users may all have come after the VM left, if the store may see it so."""
        ended = [life for life in self.truth.lives("vms", (vm,)) if life.died <= view.done]
        first, last = min((life.died for life in ended), default=NEVER), max((life.gone for life in ended), default=0)
        if not surely and (asked := ("taken over", volume, first, last)) not in view.memo:
            # One that came after its node had answered a call since is no trace. Settling takes such a call.
            limit = max(last, self.fleet.settled) + view.done - view.horizon
            exports = (life for life in self.truth.lives("exports", (volume,)) if life.may_be_held(view))
            old = (life for life in exports if life.born <= limit or life.host.troubled or self.fleet.shocks)
            users = ((life, self.truth.attachments_on(volume, life.row["client"])) for life in old)
            late = (export for export, lives in users if not any(self._precedes(life, first, view) for life in lives))
            view.memo[asked] = list(islice(late, 1))
        return [] if surely else list(view.memo[asked])

    def _precedes(self, attachment: Life, left: float, view: View) -> bool:
        """It was there from the start, and its host had reported it by then. NEVER: the VM left before the order."""
        told = left == NEVER or (self.fleet.settled < left and not attachment.host.troubled)
        return attachment.sure == -NEVER and told and attachment.surely_held(view)

    def _unexplained(self, volume: str, view: View, surely: bool) -> list[Life]:
        """One of the volume's exports that no reported attachment explains, if any."""
        if (asked := ("unexplained", volume, surely)) not in view.memo:
            exports = (life for life in self.truth.lives("exports", (volume,)) if _held(life, view, surely))
            users = ((life, self.truth.attachments_on(volume, life.row["client"])) for life in exports)
            unused = (export for export, lives in users if not any(_held(life, view, not surely) for life in lives))
            view.memo[asked] = list(islice(unused, 1))
        return list(view.memo[asked])

    def _known(self, table: str, vm: str, view: View, surely: bool) -> set[Key]:
        """The VM's ports or attachments, as far as the store knows them."""
        backup = self.files.backup[table]
        known = {backup.key(row) for row in backup.find((vm,), ("vm",))}
        for key in self._rows_with(table, "vm", vm):
            lives = [life for life in self.truth.lives(table, key) if life.row["vm"] == vm]
            if surely and any(life.why == "detached" for life in self.truth.lives(table, key)):
                known.discard(key)
            elif any(life.surely_seen(view) if surely else life.may_be_seen(view) for life in lives):
                known.add(key)
        return known

    def _rows_with(self, table: str, column: str, value: str) -> set[Key]:
        live = self.files.live[table]
        return {live.key(row) for row in live.find((value,), (column,))} | self._later[table, value]

    @cached_property
    def _later(self) -> dict[tuple[str, str], set[Key]]:
        """What events and provisions touched, by its VM or, for an address, its port."""
        found: dict[tuple[str, str], set[Key]] = defaultdict(set)
        for (table, key), lives in self.truth.changed.items():
            for life in lives if table in ("ports", "attachments", "ips") else ():
                found[table, life.row["port" if table == "ips" else "vm"]].add(key)
        return found


def _held(life: Life, view: View, surely: bool) -> bool:
    return life.surely_held(view) if surely else life.may_be_held(view)
