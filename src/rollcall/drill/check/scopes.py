"""Judges the state of a scope, in the export or in a read."""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from rollcall.drill.check.files import Mask, Table, key_of
from rollcall.drill.check.fleet import NEVER, Host, View
from rollcall.drill.check.rules import MIGRATION_PAIR, Rules
from rollcall.drill.check.subnets import one_of_each_fate
from rollcall.drill.check.truth import Resource
from rollcall.drill.check.verdicts import Finding, Promise, Tally

CONTENTS = ("vms", "ports", "ips", "volumes", "attachments")
# Names something unknown in the scope: one that surely is if the argument is true, else one that may be.
FindUnknown = Callable[[bool], str | None]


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

    def _racks_of(self, scope: str) -> set[str]:
        kind, _, name = scope.partition(":")
        return {name} if kind == "rack" else self.subnets.get(name).racks if kind == "subnet" else set()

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
        doubtful = scope.startswith("subnet:") and self.subnets.get(scope[7:]).doubtful
        if state == "complete":
            if not doubtful and (silent := next((host for host in members if view.surely_misses(host)), None)):
                return Promise.COMPLETE, f"{silent.name}, or a host like it, has not answered"
            return (Promise.COMPLETE, f"{found} is unknown") if (found := unknown(True)) else None
        if state not in ("open", "blocked"):
            return Promise.OUTPUT, "that is not a state"
        could_open = scope.startswith("storage:") or any(host.kind == "hypervisor" for host in members)
        if state == "open" and could_open and not self._opens(scope, view, surely=False):
            return Promise.PROOF, "nothing can be provisioned there"
        if state == "blocked" and self._opens(scope, view, surely=True):
            return Promise.OPENED, "the evidence opens it"
        if scope == "cloud":
            doubtful = any(subnet.doubtful for subnet in self.subnets.by_id.values())
        elif scope.startswith("subnet:"):
            doubtful |= not self.subnets.get(scope[7:]).surely_known(view)
        # A host whose rack nobody knows could be in any.
        awaited = members + self._racks.get("", []) + self.subnets.cables.outsiders(self._racks_of(scope), view)
        answered = all(map(view.surely_reaches, awaited))
        outsiders = view.may_be_in_any_reach() if scope.startswith("subnet:") else view.unplaced(surely=False)
        answered = answered and (scope.startswith("storage:") or not outsiders)
        if members and answered and not doubtful and not unknown(False):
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

    def _scopes_of(self, table: str, host: Host) -> list[str]:
        return [f"rack:{host.rack}", *([f"storage:{host.name}"] if table == "volumes" else [])]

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
                surely |= {f"subnet:{subnet}": name for subnet, name in one_for_each(export, unknown, "subnet")}
            reported = np.isin(after.keys, export.keys[unknown])
            bound = self.subnets.bindings(after) if table == "ips" else np.zeros(after.length, bool)
            for found, chosen in ((surely, reported & ~bound), (by_binding, reported & bound)):
                for name, resource in one_for_each(after, chosen, "host"):
                    host = self.fleet.host(name)
                    heard = host.up_during(NEVER, NEVER)
                    (found if heard else by_binding).update(dict.fromkeys(self._scopes_of(table, host), resource))
        return surely, by_binding | surely

    def judge_read(self, scope: str, state: str, view: View) -> Finding | None:
        def unknown(surely: bool) -> str | None:
            for table, key in self._eventful_in(scope):
                allowed = self.rules.allowed(table, key, view)
                lives = allowed.sure if surely else allowed.held + allowed.bindings
                by_host = scope.startswith(("rack:", "storage:"))
                inside = any(scope in self._scopes_of(table, life.host) for life in lives) if by_host else True
                vouched = any(view.may_be_vouched(life.host) for life in lives)
                if inside and ((lives and not allowed.live and not vouched) if surely else allowed.reasons):
                    return f"{table} {' '.join(key)}"
            return None

        return self.judge(scope, state, view, unknown)

    def _eventful_in(self, scope: str) -> list[Resource]:
        """The resources that could ever be unknown although everyone in the scope has answered."""
        if self._eventful is None:
            self._eventful = defaultdict(list)
            for table, key in dict.fromkeys(self._contested()):
                lives = self.rules.truth.lives(table, key)
                scopes = {"cloud", *(name for life in lives for name in self._scopes_of(table, life.host))}
                for name in scopes | ({f"subnet:{key[0]}"} if table == "ips" else set()):
                    self._eventful[name].append((table, key))
        return self._eventful[scope]

    def _contested(self) -> list[Resource]:
        """Those that are unknown in the end, start out with several rows, or lose or gain a rival."""
        found: list[Resource] = []
        for table in CONTENTS:
            live, export = self.files.live[table], self.files.export[table]
            claims = live.keys[~self.subnets.bindings(live)] if table == "ips" else live.keys
            keys, counts = np.unique(claims, return_counts=True)
            lasting = export.holds("state", "unknown") & ~export.holds("reason", "unconfirmed")
            lasting &= ~export.holds("reason", "unreachable")
            found += [
                (table, live.key_text(code)) for code in np.union1d(keys[counts > 1], export.keys[lasting]).tolist()
            ]
        volumes, attached = self.files.live["volumes"], self.files.live["attachments"].columns["volume"]
        twice = np.isin(volumes.keys, np.flatnonzero(np.bincount(attached) > 1)) & volumes.holds("multiattach", "false")
        found += [("volumes", volumes.key_text(code)) for code in volumes.keys[twice].tolist()]
        for (table, key), lives in self.rules.truth.changed.items():
            quiet = all(life.provisioned and life.row.get("power") not in MIGRATION_PAIR for life in lives)
            if table in CONTENTS and not quiet:
                found += [(table, key)] + ([("volumes", key[:1])] if table == "attachments" else [])
        return found
