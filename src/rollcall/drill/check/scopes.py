"""Judges the state of a scope, in the export or in a read."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

import numpy as np

from rollcall.drill.check.files import Mask, Record, Table, among, distinct, key_of
from rollcall.drill.check.fleet import NEVER, Host, one_of_each_fate
from rollcall.drill.check.rules import MIGRATION_PAIR, Rules
from rollcall.drill.check.subnets import Subnet
from rollcall.drill.check.truth import Resource
from rollcall.drill.check.verdicts import Finding, Promise, Tally
from rollcall.drill.check.view import View

CONTENTS = ("vms", "ports", "ips", "volumes", "attachments")
# Names something unknown in the scope: one that surely is if the argument is true, else one that may be.
FindUnknown = Callable[[bool], str | None]


def scopes_of(table: str, host: Host) -> list[str]:
    return [f"rack:{host.rack}", *([f"storage:{host.name}"] if table == "volumes" else [])]


class Scopes:
    def __init__(self, rules: Rules) -> None:
        self.rules, self.fleet, self.subnets, self.files = rules, rules.fleet, rules.subnets, rules.truth.files
        self._racks = {rack: one_of_each_fate(hosts) for rack, hosts in self.fleet.racks.items()}
        self._eventful: dict[str, list[Resource]] | None = None

    def _members(self, scope: str) -> list[Host]:
        kind, _, name = scope.partition(":")
        if kind == "subnet":
            subnet = self.subnets.get(name)
            return subnet.reach + ([subnet.registrar] if subnet.registrar else [])
        if kind == "rack":
            return self._racks.get(name, [])
        return [self.fleet.host(name)] if kind == "storage" else self.subnets.everyone

    def _subnets_in(self, scope: str) -> Iterable[Subnet]:
        kind, _, name = scope.partition(":")
        return [self.subnets.get(name)] if kind == "subnet" else self.subnets.by_id.values() if kind == "cloud" else ()

    def _lacks(self, scope: str, view: View) -> str | None:
        """Says why it surely cannot be complete, whatever it holds."""
        kind, _, name = scope.partition(":")
        racks = frozenset([name] if kind == "rack" else ())
        if kind == "subnet":
            subnet = self.subnets.get(name)
            if subnet.doubtful:
                return None
            racks = subnet.believed_racks(view, surely=True)
            if lacking := subnet.lacks(view):
                return lacking
        if any(subnet.awaits_seal(view, surely=True) for subnet in self._subnets_in(scope)):
            return "a guest could use an address unseen, and its subnet is not sealed"
        for host in self._members(scope):
            if view.surely_misses(host, anywhere=not racks) or (host.unsure and kind in ("rack", "cloud")):
                return f"{host.name}, or a host like it, has not answered"
        if kind == "rack" and (lost := self.rules.places.adrift(view)):
            return f"{lost.name} has left its rack, could be in this one and has not answered"
        return None if kind in ("storage", "subnet") else self.rules.places.unaccounted(racks, view)

    def _surely_answered(self, scope: str, view: View) -> bool:
        kind, _, name = scope.partition(":")
        if any(subnet.awaits_seal(view, surely=False) for subnet in self._subnets_in(scope)):
            return False
        if kind == "subnet":
            return self.subnets.get(name).surely_known(view) and self.subnets.get(name).surely_covered(view)
        if kind == "cloud" and any(subnet.doubtful for subnet in self.subnets.by_id.values()):
            return False
        racks, places = frozenset([name] if kind == "rack" else ()), self.rules.places
        # A host whose rack nobody knows could be in any.
        awaited = self._members(scope) + self._racks.get("", []) + places.outsiders(racks, view)
        whole = kind == "storage" or (places.surely_accounted(racks, view) and not view.unplaced(surely=False))
        return whole and all(map(view.surely_reaches, awaited))

    def _opens(self, scope: str, view: View, surely: bool) -> bool:
        kind, _, name = scope.partition(":")
        heard = view.surely_reaches if surely else view.may_reach
        if kind == "cloud":
            return any(self._opens(f"subnet:{subnet}", view, surely) for subnet in self.subnets.by_id)
        if kind == "subnet" and not surely:
            return self.subnets.get(name).may_have_proof(view)
        if kind == "subnet" and not self.subnets.get(name).surely_has_proof(view):
            return False
        wanted = "storage" if kind == "storage" else "hypervisor"
        return any(heard(host) for host in self._members(scope) if host.kind == wanted)

    def judge(self, scope: str, state: str, view: View, unknown: FindUnknown) -> Finding | None:
        members = self._members(scope)
        if state == "complete":
            if lacking := self._lacks(scope, view):
                return Promise.COMPLETE, lacking
            return (Promise.COMPLETE, f"{found} is unknown") if (found := unknown(True)) else None
        if state not in ("open", "blocked"):
            return Promise.OUTPUT, "that is not a state"
        could_open = scope.startswith("storage:") or any(host.kind == "hypervisor" for host in members)
        if state == "open" and could_open and not self._opens(scope, view, surely=False):
            return Promise.PROOF, "nothing can be provisioned there"
        if state == "blocked" and self._opens(scope, view, surely=True):
            return Promise.OPENED, "the evidence opens it"
        if members and self._surely_answered(scope, view) and not unknown(False):
            return Promise.OPENED, "everyone in it has answered and nothing in it is unknown"
        return None

    def check_export(self, view: View, tally: Tally) -> None:
        """The export's rows are judged on their own, so here they tell what is unknown."""
        surely, maybe = self._unknown_in_export()
        for row in self.files.scopes:
            scope, state = row["scope"], row["state"]
            tally.count(Promise.COMPLETE if state == "complete" else Promise.OPENED)
            found = {True: surely.get(scope), False: maybe.get(scope)}
            if finding := self.judge(scope, state, view, found.get):
                tally.fail(finding[0], f"Export, scope {scope} is {state}, but {finding[1]}")
        hosts = [host for host in self.fleet.hosts.values() if view.surely_reaches(host)]
        wanted = {"cloud", *(f"rack:{host.rack}" for host in hosts if host.rack)}
        wanted |= {f"storage:{host.name}" for host in hosts if host.kind == "storage"}
        wanted |= {f"subnet:{subnet}" for subnet in self.subnets.heard}
        listed = [row["scope"] for row in self.files.scopes]
        tally.require(Promise.OUTPUT, len(set(listed)) == len(listed), "scopes.csv lists a scope twice")
        for scope in sorted(wanted - set(listed)):
            tally.fail(Promise.OUTPUT, f"scopes.csv lacks {scope}")

    def _unknown_in_export(self) -> tuple[dict[str, str], dict[str, str]]:
        surely: dict[str, str] = {}
        by_binding: dict[str, str] = {}  # Whether a binding puts an address in its registrar's rack is left open.

        def one_for_each(table: Table, chosen: Mask, column: str) -> list[tuple[str, str]]:
            positions = np.flatnonzero(chosen)
            rows = table.rows(positions[np.unique(table.columns[column][positions], return_index=True)[1]])
            return [(row[column], f"{table.name} {' '.join(key_of(table.name, row))}") for row in rows]

        for table in CONTENTS:
            export, after = self.files.export[table], self.files.after[table]
            unknown = export.holds("state", "unknown")
            for _, name in one_for_each(export, unknown, "state"):
                surely["cloud"] = name
            if table == "ips":
                for subnet, name in one_for_each(export, unknown, "subnet"):
                    surely[f"subnet:{subnet}"] = name
                    by_binding |= {f"subnet:{each.row['subnet']}": name for each in self.subnets.get(subnet).kin}
            reported = among(after.keys, export.keys[unknown])
            bound = self.subnets.bindings(after) if table == "ips" else np.zeros(after.length, bool)
            for found, chosen in ((surely, reported & ~bound), (by_binding, reported & bound)):
                for name, resource in one_for_each(after, chosen, "host"):
                    host = self.fleet.host(name)
                    heard = host.up_during(NEVER, NEVER)
                    (found if heard else by_binding).update(dict.fromkeys(scopes_of(table, host), resource))
        maybe = by_binding | surely
        return surely, self._held_by_open_provisions(maybe) | maybe

    def _held_by_open_provisions(self, explained: Collection[str]) -> dict[str, str]:
        """Their rows are on no machine. Each counts at its volume's node, and in one rack where its VM may be."""
        export, found = self.files.export, dict[str, str]()
        tables = export["ips"], export["attachments"]
        if not any((table.holds("state", "unknown") & table.holds("source", "")).any() for table in tables):
            return found
        asked = [request for request in self.files.requests if "provision" in request]
        created = {request["provision"]["vm"] for request in asked if request["outcome"] == "created"}
        left = {each["provision"]["vm"]: each for each in asked if each["outcome"] == "uncertain"}
        unexplained = {row["scope"] for row in self.files.scopes if row["state"] != "complete"}.difference(explained)
        for vm in sorted(left.keys() - created, key=lambda vm: (len(self._racks_for(left[vm])), vm)):
            volume = left[vm]["provision"].get("volume") or ""
            scopes = sorted((self._racks_for(left[vm]) & unexplained) - found.keys())[:1]
            if any(row["state"] == "unknown" for row in export["attachments"].find((volume, vm))):
                scopes += [f"storage:{row['host']}" for row in self.files.after["volumes"].find((volume,))]
            found |= dict.fromkeys(scopes, f"the provision of {vm}")
        return found

    def _racks_for(self, request: Record) -> set[str]:
        if named := request.get("host") or request["provision"].get("host"):
            return {f"rack:{self.fleet.host(named).rack}"}
        reach = self.subnets.get(request["provision"]["subnet"]).row.get("racks", "").split() or self._racks
        return {f"rack:{rack}" for rack in reach for host in self._racks.get(rack, ()) if host.kind == "hypervisor"}

    def judge_read(self, scope: str, state: str, view: View) -> Finding | None:
        def unknown(surely: bool) -> str | None:
            for table, key in self._eventful_in(scope):
                allowed = self.rules.allowed(table, key, view)
                lives = allowed.sure if surely else allowed.held + allowed.bindings
                by_host = scope.startswith(("rack:", "storage:"))
                inside = any(scope in scopes_of(table, life.host) for life in lives) if by_host else True
                vouched = any(view.may_be_vouched(life.host) for life in lives)
                if inside and ((lives and not allowed.live and not vouched) if surely else allowed.reasons):
                    return f"{table} {' '.join(key)}"
                # A VM that is on its way, or has left a trace, is in no rack but is still in the cloud.
                nowhere = surely and (scope, table) == ("cloud", "vms") and not (allowed.live or allowed.held)
                if nowhere and self.rules.judge(table, key, view, "absent", "", {}):
                    return f"{table} {' '.join(key)}"
            return None

        return self.judge(scope, state, view, unknown)

    def _eventful_in(self, scope: str) -> list[Resource]:
        """The resources that could ever be unknown although everyone in the scope has answered."""
        if self._eventful is None:
            self._eventful = defaultdict(list)
            for table, key in dict.fromkeys(self._contested()):
                lives = self.rules.truth.lives(table, key)
                scopes = {"cloud", *(name for life in lives for name in scopes_of(table, life.host))}
                kin = self.subnets.keys_on_network(*key) if table == "ips" else []
                for name in scopes | {f"subnet:{subnet}" for subnet, _ in kin}:
                    self._eventful[name].append((table, key))
        return self._eventful[scope]

    def _unwitnessed(self) -> list[Resource]:
        """The addresses of the backup's VMs that are gone, if a node that may have a trace of one starts out dark."""
        backup, found = self.files.backup, list[Resource]()
        gone = ~among(backup["attachments"].columns["vm"], self.files.live["vms"].keys)
        for attachment in backup["attachments"].rows(np.flatnonzero(gone)):
            nodes = (self.fleet.host(row["host"]) for row in backup["volumes"].find((attachment["volume"],)))
            if any(not node.steady or node.steady[0][0] > 0 for node in nodes):
                for port in backup["ports"].find((attachment["vm"],), ("vm",)):
                    found += [("ips", key_of("ips", row)) for row in backup["ips"].find((port["port"],), ("port",))]
        return found

    def _contested(self) -> list[Resource]:
        """Those that are unknown in the end, start out with several rows, or lose or gain a rival."""
        found = self._unwitnessed()
        for table in CONTENTS:
            live, export = self.files.live[table], self.files.export[table]
            claims = live.keys[~self.subnets.bindings(live)] if table == "ips" else live.keys
            keys, counts = np.unique(claims, return_counts=True)
            lasting = export.holds("state", "unknown") & ~export.holds("reason", "unconfirmed")
            lasting &= ~export.holds("reason", "unreachable")
            found += [
                (table, live.key_text(code)) for code in distinct(keys[counts > 1], export.keys[lasting]).tolist()
            ]
        traced = np.flatnonzero(self.rules.flights.trace_marks)
        found += [("vms", self.files.live["vms"].key_text(code)) for code in traced.tolist()]
        ips = self.files.live["ips"]
        orphans = self.subnets.bindings(ips) & ~among(ips.columns["port"], self.files.live["ports"].keys)
        orphans &= among(ips.columns["port"], self.files.backup["ports"].keys)
        found += [("ips", ips.key_text(code)) for code in ips.keys[orphans].tolist()]
        volumes, attached = self.files.live["volumes"], self.files.live["attachments"].columns["volume"]
        twice = among(volumes.keys, np.flatnonzero(np.bincount(attached) > 1)) & volumes.holds("multiattach", "false")
        found += [("volumes", volumes.key_text(code)) for code in volumes.keys[twice].tolist()]
        for (table, key), lives in self.rules.truth.changed.items():
            quiet = all(life.provisioned and life.row.get("power") not in MIGRATION_PAIR for life in lives)
            if table in CONTENTS and not quiet:
                found += [(table, key)] + ([("volumes", key[:1])] if table == "attachments" else [])
        return found
