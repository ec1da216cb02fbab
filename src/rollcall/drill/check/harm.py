"""Judges how the run ended on the machines, whatever the store could have known.

Only three things excuse harm: an operator's false word, a dark host that uses an address which its registrar never
bound, and a host that is missing from evidence which is otherwise whole.
"""

from collections import defaultdict

import numpy as np

from rollcall.drill.check.dataplane import DataPlane, describe
from rollcall.drill.check.files import Ints, Row, among, blend
from rollcall.drill.check.fleet import NEVER, Host
from rollcall.drill.check.rules import Rules
from rollcall.drill.check.scopes import CONTENTS, scopes_of
from rollcall.drill.check.truth import Life
from rollcall.drill.check.verdicts import Promise, Tally
from rollcall.drill.check.view import View


class Harm:
    def __init__(self, rules: Rules, plane: DataPlane, tally: Tally) -> None:
        self.rules, self.plane, self.tally = rules, plane, tally
        self.truth, self.fleet, self.files, self.subnets = rules.truth, rules.fleet, plane.files, rules.subnets

    def check_grants(self) -> None:
        for vm, rows in self.plane.created.items():
            attempts = self.plane.attempts[vm]
            sent = min(each["sent"] for each in [e for e in attempts if e["outcome"] != "refused"] or attempts)
            done = min((each["done"] for each in attempts if each["outcome"] == "created"), default=NEVER)
            view = View(self.fleet, sent, done)
            for table, row in rows:
                self.tally.count(Promise.UNIQUE)
                for rival in self._rivals(table, row):
                    if self._came_first(table, rival, view) and not self._excused(table, row, rival, view):
                        twice = f"{describe(table, row)} was given to VM {vm} at {sent:.2f} s"
                        self.tally.fail(Promise.UNIQUE, f"The {twice}, but {describe(table, rival.row)} has it too")
                        break

    def _rivals(self, table: str, row: Row) -> list[Life]:
        """Who else has it at the end."""
        if table == "vms":
            lives = [life for life in self.truth.lives(table, (row["vm"],)) if life.row["host"] != row["host"]]
        elif table == "ips" and not self.subnets.is_binding(row):
            lives = self.subnets.lives_on_network(row["subnet"], row["ip"])
            lives = [
                life for life in lives if life.row["port"] != row["port"] and not self.subnets.is_binding(life.row)
            ]
        elif table == "attachments" and not self.truth.multiattach(row["volume"]):
            lives = [life for life in self.truth.attachments(row["volume"]) if life.row["vm"] != row["vm"]]
        else:
            lives = []
        return [life for life in lives if life.died == NEVER]

    def _came_first(self, table: str, rival: Life, view: View) -> bool:
        """It was there, or on its way. If it took the thing afterwards, it is not the store that assigned it twice."""
        if rival.provisioned or rival.sure <= view.sent:
            return True
        key, holder = self.files.live[table].key(rival.row), "port" if table == "ips" else "vm"
        earlier = [life for life in self.truth.lives(table, key) if life.row[holder] == rival.row[holder]]
        earlier = [life for life in earlier if life.sure <= view.sent and not life.provisioned]
        if any(life.died >= view.sent for life in earlier):
            return True
        if not earlier and not any(row[holder] == rival.row[holder] for row in self.files.backup[table].find(key)):
            return False
        for vm in self.rules.flights.owners(table, rival.row):
            lives = self.truth.lives("vms", (vm,))
            if any(life.died <= view.sent < life.arrived for life in lives):
                return True
            here = any(life.born <= view.done and view.sent <= life.gone for life in lives)
            if not here and self.rules.flights.really_has_trace(vm, view):
                return True
        return False

    def _excused(self, table: str, row: Row, rival: Life, view: View) -> bool:
        host = rival.host
        if rival.provisioned:
            return False
        if self._written_off(host, view):
            return True
        if (
            table == "attachments"
        ):  # A volume is exported before it is attached, so only an estate that skips that hides it.
            exports = (
                life for life in self.truth.lives("exports", (row["volume"],)) if life.row["client"] == host.name
            )
            planned = self.fleet.acted("apply", view.done)
            exported = any(life.sure <= view.sent and (planned or life.stood(view)) for life in exports)
            return not exported and self._hidden(table, rival, view)
        if not self._hidden(table, rival, view):
            return False
        if table == "vms":
            return view.excuses(host, anywhere=True) and not self.subnets.places.unaccounted(frozenset(), view)
        subnet = self.subnets.get(row["subnet"])
        if view.may_be_vouched(host) or any(rival.born > 0 and act.at < rival.sure for act in subnet.seals(view)):
            return True
        if any(each.declares_registrar for each in (subnet, self.subnets.get(rival.row["subnet"]))):
            return True
        return view.excuses(host) and not subnet.lacks(view)

    def _written_off(self, host: Host, view: View) -> bool:
        """Until it is back and has reported."""
        return view.may_have_dropped(host)

    def _hidden(self, table: str, rival: Life, view: View) -> bool:
        """Its host had not told of it, and neither the backup nor a binding or another report named it."""
        if view.fresh(rival.host) >= max(rival.sure, 0) or (rival.sure <= 0 and not rival.host.troubled):
            return False
        key = self.files.live[table].key(rival.row)
        lives = self.subnets.lives_on_network(*key) if table == "ips" else self.truth.lives(table, key)
        holder = "port" if table == "ips" else "vm"
        same = (life for life in lives if life.row[holder] == rival.row[holder])
        named = any(life.surely_seen(view) or (life.host is not rival.host and life.stood(view)) for life in same)
        return not (named or any(row[holder] == rival.row[holder] for row in self.files.backup[table].find(key)))

    def check_complete_scopes(self, end: View) -> None:
        complete = {row["scope"] for row in self.files.scopes if row["state"] == "complete"}
        for table in CONTENTS if complete else ():
            missing: dict[str, list[Row]] = defaultdict(list)
            for row in self.files.after[table].rows(self._not_shown(table, complete)):
                host = self.fleet.host(row["host"])
                scopes = {"cloud", *scopes_of(table, host), *(["subnet:" + row["subnet"]] if table == "ips" else [])}
                for scope in scopes & complete:
                    if not end.excuses(host, anywhere=scope == "cloud"):
                        missing[scope].append(row)
            self.tally.count(Promise.COMPLETE, times=self.files.after[table].length)
            for scope, rows in missing.items():
                message = f"Export, scope {scope} is complete, but does not show the {describe(table, rows[0])} as live"
                self.tally.fail(Promise.COMPLETE, message, len(rows))

    def _not_shown(self, table: str, complete: set[str]) -> Ints:
        """The rows of `after/` in some complete scope that the export does not have as live."""
        after, export = self.files.after[table], self.files.export[table]
        ours, theirs = (blend(each.keys, each.columns["host"]) for each in (after, export))
        chosen = ~among(ours, theirs[export.holds("state", "live")])
        if table == "ips":
            chosen &= ~self.subnets.bindings(after)
        if "cloud" not in complete:
            hosts = map(self.fleet.host, after.words["host"].texts)
            inside = np.array([not complete.isdisjoint(scopes_of(table, host)) for host in hosts])[
                after.columns["host"]
            ]
            if table == "ips":
                subnets = np.array([f"subnet:{name}" in complete for name in after.words["subnet"].texts])
                inside |= subnets[after.columns["subnet"]]
            chosen &= inside
        return np.flatnonzero(chosen)
