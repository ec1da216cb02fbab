"""Judges every row of the export, and every resource that should have one.

Millions of resources have one of a few thousand stories: reported by a healthy host and in the backup, say. Columns of
numbers sort them by story, and the rules judge one resource of each. Whatever is unusual has a story of its own.
"""

from collections import Counter
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollcall.drill.check.files import COLUMNS, KEYS, Ints, Key, Mask, Row, Table, among, blend, distinct
from rollcall.drill.check.rules import Allowed, Rules
from rollcall.drill.check.spread import judge_each
from rollcall.drill.check.subnets import Subnet
from rollcall.drill.check.verdicts import Finding, Promise, Tally
from rollcall.drill.check.view import View

RESOURCES = ("hosts", "vms", "ports", "ips", "volumes", "attachments")  # Each after those that it depends on.
FILLED_IN = ("name", "project")  # These must come from the backup when no agent can see them.
_DEPENDS = {"ports": ["vm"], "ips": ["port"], "attachments": ["vm", "volume"]}
_PER_HOLDER = {"ips": "port"}


class _Side:
    """Each resource's one row in a table, if it has one. Of several, the last."""

    def __init__(self, table: Table, keys: Ints, places: Ints, chosen: Mask | None = None) -> None:
        rows = np.arange(table.length) if chosen is None else np.flatnonzero(chosen)
        self.table = table
        self.count = np.bincount(places[rows], minlength=len(keys))
        self.row = np.full(len(keys), table.length)
        self.row[places[rows]] = rows

    def __getitem__(self, column: str) -> NDArray[np.int32]:
        if column not in self.table.columns:
            return np.zeros(len(self.row), np.int32)
        return np.asarray(np.append(self.table.columns[column], np.int32(0))[self.row])


class Export:
    def __init__(self, rules: Rules, view: View, tally: Tally) -> None:
        self.rules, self.view, self.tally, self.files = rules, view, tally, rules.truth.files
        hosts = self.files.live["hosts"].words["host"]
        self._fates = rules.fleet.fate_codes
        sources = self.files.export["hosts"].words["source"].texts
        self._source_hosts = np.array([hosts.codes.get(source.removeprefix("agent:"), -1) for source in sources])
        self._source_kinds = np.array(
            [source.startswith("agent:") + 2 * (source == "backup") + 4 * (not source) for source in sources]
        )
        self._stories: dict[str, Ints] = {}  # By the column that names the resource, and that name's number.

    def check(self) -> None:
        for table in RESOURCES:
            keys, stories = self._sort(table)
            _, examples, counts = np.unique(stories, return_index=True, return_counts=True)
            promises = (
                Promise.TRUE,
                Promise.UNKNOWN,
                Promise.PROOF,
                Promise.DECIDED,
                Promise.REPORTS_WIN,
                Promise.ONCE,
            )
            self.tally.count(*promises, times=len(keys))
            alike = list(zip(keys[examples].tolist(), counts.tolist(), strict=True))
            judge_each(alike, partial(self._check_example, table), self.tally)
        self._check_subnets()

    def _check_example(self, table: str, example: tuple[int, int]) -> None:
        code, count = example
        key = self.files.export[table].key_text(code)
        for promise, message in self._judge(table, key):
            self.tally.fail(promise, f"Export, {table} {' '.join(key)}: {message}", count)

    def _sort(self, table: str) -> tuple[Ints, Ints]:
        """Every resource's key, and a number that is equal for those with the same story."""
        live, backup, export = self.files.live[table], self.files.backup[table], self.files.export[table]
        truth = self.rules.truth
        named = [live.code(KEYS[table], key) for name, key in (*truth.changed, *self.rules.pending) if name == table]
        singled_out = np.array([code for code in named if code >= 0], np.int64)
        parts = [live.keys, backup.keys, export.keys, singled_out]
        keys, places = np.unique(np.concatenate(parts), return_inverse=True)
        in_live, in_backup, in_export, unusual_places = np.split(places, np.cumsum([len(part) for part in parts[:3]]))
        bound = self.rules.subnets.bindings(live) if table == "ips" else np.zeros(live.length, bool)
        claim, binding = _Side(live, keys, in_live, ~bound), _Side(live, keys, in_live, bound)
        others = ~bound
        others[claim.row[claim.count > 0]] = False
        rival = _Side(live, keys, in_live, others)  # A cloud may have a great many conflicts between two.
        old, shown = _Side(backup, keys, in_backup), _Side(export, keys, in_export)

        unusual = (claim.count > 2) | (binding.count > 1) | (old.count > 1) | (shown.count > 1)
        unusual[unusual_places] = True
        if table in ("volumes", "attachments"):
            unusual |= self._busy_volumes()[keys >> 32 if table == "attachments" else keys]
        facts: list[NDArray[Any]] = [np.where(unusual, keys + 1, 0), claim.count, old.count]
        facts += [self._fates[old["host"]], *(claim[column] == rival[column] for column in ("host", "port"))]
        for side in (claim, rival):
            facts += [self._fates[side["host"]], side["power"], side["multiattach"], side["shared"], side["unseen"]]
            facts += [self._stories[column][side[column]] for column in _DEPENDS.get(table, ())]
        facts += [self._stories[column][old[column]] for column in _DEPENDS.get(table, ())]
        if table == "vms":
            facts.append(self.rules.flights.trace_marks[keys])
        elif table == "ips":
            facts += [
                self._stories["port"][binding["port"]],
                self._subnet_kinds(keys),
                binding.count,
                binding["port"] == 0,
                binding["port"] == claim["port"],
            ]
            facts += [binding["port"] == rival["port"], binding["shared"]]
        elif table == "attachments":
            facts.append(self._stories["volume"][keys >> 32])
        elif table == "volumes":
            facts += [self._user_fates("exports", "client")[keys], self._user_fates("attachments", "host")[keys]]
        elif table == "hosts":
            facts.append(self._fates[keys])
        story = blend(*facts)
        if len(KEYS[table]) == 1:
            by_name = self._stories[KEYS[table][0]] = np.ones(len(live.words[KEYS[table][0]].texts), np.int64)
            by_name[keys], by_name[0] = story, 0
        return keys, blend(story, *self._how_shown(shown, claim, rival, binding, old))

    def _how_shown(self, shown: _Side, claim: _Side, rival: _Side, binding: _Side, old: _Side) -> list[NDArray[Any]]:
        source = shown["source"]
        facts: list[NDArray[Any]] = [shown.count, shown["state"], shown["reason"], self._source_kinds[source]]
        facts.append(self._source_hosts[source] == shown["host"])
        for column in old.table.columns:
            value, claimed, before = shown[column], claim[column], old[column]
            matches = [value == claimed, value == before, value == binding[column], claimed == 0, value == 0]
            matches += [value == rival[column], rival[column] == 0, rival[column] == claimed]
            facts.append(np.packbits(np.stack(matches), axis=0)[0])
        return facts

    def _subnet_kinds(self, keys: Ints) -> Ints:
        """For each address, a number that is equal if their subnets are judged alike."""
        rules, words = self.rules, self.files.live["ips"].words
        kinds: dict[object, int] = {}
        named = {word for act in rules.fleet.acts for word in act.args}
        subnets = [rules.subnets.get(name) for name in words["subnet"].texts]

        def kind(subnet: Subnet) -> object:
            name, registrar = subnet.row["subnet"], subnet.registrar
            if subnet.kin or subnet.told_by or name in named or ("subnets", (name,)) in rules.pending:
                return name
            tellers = frozenset(host.fate for host in subnet.tellers)
            told = subnet.told_by is None, subnet.shown_by is None, tellers
            return subnet.racks, registrar and registrar.fate, subnet.declares_registrar, subnet.doubtful, told

        codes = np.array([kinds.setdefault(kind(subnet), len(kinds)) for subnet in subnets])[keys >> 32]
        gateways = [
            self.files.live["ips"].code(KEYS["ips"], (s.row["subnet"], ip)) for s in subnets for ip in s.gateways
        ]
        # An address that overlapping subnets both have is a story of its own.
        overlaps = np.array([bool(subnet.kin) for subnet in subnets])[keys >> 32]
        ips = keys & 0xFFFFFFFF
        twice = overlaps & (np.bincount(ips[overlaps], minlength=len(words["ip"].texts))[ips] > 1)
        return blend(codes, np.where(twice, keys + 1, 0), among(keys, np.array(gateways, np.int64)))

    def _busy_volumes(self) -> Mask:
        """Those with several VMs, or with changing attachments or exports."""
        volumes = self.files.live["volumes"].words["volume"]
        busy = np.bincount(distinct(self.files.live["attachments"].keys) >> 32, minlength=len(volumes.texts)) > 1
        for table, key in self.rules.truth.changed:
            if table in ("attachments", "exports") and key[0] in volumes.codes:
                busy[volumes.codes[key[0]]] = True
        return busy

    def _user_fates(self, table: str, column: str) -> Ints:
        """By volume, a number that is equal if the hosts in these rows have the same fates."""
        rows = self.files.live[table]
        fates = np.zeros(len(rows.words["volume"].texts), np.int64)
        np.add.at(fates, rows.columns["volume"], blend(self._fates[rows.columns[column]] + 1))
        return fates

    def _judge(self, table: str, key: Key) -> list[Finding]:
        allowed, rows = self.rules.allowed(table, key, self.view), self.files.export[table].find(key)
        findings = self._judge_count(table, key, allowed, rows)
        for row in rows:
            if table == "ips" and self._is_doubt_about_a_holder(key, allowed, row, rows):
                continue
            holder = {column: row[column] for column in ("host", _PER_HOLDER.get(table, "host"))}
            said = f"reads {row['state']} {row['reason']}".strip() + f" on {row['host'] or 'no host'}"
            finding = self.rules.judge(table, key, self.view, row["state"], row["reason"], holder)
            if finding := finding or self._judge_fields(table, allowed, row):
                findings.append((finding[0], f"{said}, but {finding[1]}"))
        return findings

    def _is_doubt_about_a_holder(self, key: Key, allowed: Allowed, row: Row, rows: list[Row]) -> bool:
        """The address may be decided, and yet not whether a request with no outcome, or a further sharer, has it."""
        if (row["state"], row["reason"]) != ("unknown", "unconfirmed"):
            return False
        if not row["source"]:
            return not allowed.sure and self._has_request_for_each(key[0])
        port = row["port"]
        is_listed = row["source"] == "backup" and any(old["port"] == port for old in allowed.backup)
        is_shared = any(old["shared"] == "true" for old in allowed.backup)
        is_unheard = all(life.row["port"] != port for life in allowed.sure)
        is_further = is_listed and is_shared and any(other["source"].startswith("agent:") for other in rows)
        return is_further and is_unheard and "unconfirmed" in self.rules.allowed("ports", (port,), self.view).reasons

    def _has_request_for_each(self, subnet: str) -> bool:
        """One with no outcome named no address, and each of the subnet's sourceless rows has such a request."""
        rules, found = self.rules, self.files.export["ips"]
        asked = [key for table, key in rules.pending if table == "ips" and key[0] == subnet]
        requests = {key[1]: rules.count_pending("ips", key, self.view) for key in asked}
        blank, code = found.words["source"].codes[""], found.words["subnet"].codes[subnet]
        rows = np.count_nonzero((found.columns["source"] == blank) & (found.columns["subnet"] == code))
        return bool(requests.get("")) and int(rows) <= sum(requests.values())

    def _judge_count(self, table: str, key: Key, allowed: Allowed, rows: list[Row]) -> list[Finding]:
        if not rows:
            known = allowed.backup or any(life.surely_seen(self.view) for life in allowed.claims)
            known = known or any(life.surely_held(self.view) for life in allowed.bindings)
            known = known and not (table == "ips" and not allowed.held and self._is_under_its_holders_id(key))
            finding = self.rules.judge(table, key, self.view, "absent", "", {}) if known else None
            return [(Promise.ONCE, f"has no row, but {finding[1]}")] if finding else []
        sharers = {life.row["port"] for life in allowed.claims if life.row.get("shared") == "true"}
        sharers |= {row["port"] for row in allowed.backup if row.get("shared") == "true"}
        holders = Counter(row.get("port") for row in rows)
        if len(rows) > 1 and not (sharers and max(holders.values()) == 1):
            return [(Promise.ONCE, f"has {len(rows)} rows")]
        if sharers and any(row["state"] == "live" for row in rows):
            lacking = [life.row["port"] for life in allowed.sure if life.row["port"] not in holders]
            return [(Promise.ONCE, f"has no row for its holder {port}") for port in lacking]
        return []

    def _is_under_its_holders_id(self, key: Key) -> bool:
        """An address that overlapping subnets share has one row, which is judged in its turn."""
        return any(
            self.rules.allowed("ips", other, self.view).held
            and any(row["state"] in ("live", "unknown") for row in self.files.export["ips"].find(other))
            for other in self.rules.subnets.keys_on_network(*key)[1:]
        )

    def _judge_fields(self, table: str, allowed: Allowed, row: Row) -> Finding | None:
        if row["state"] == "live":
            if row["source"] != f"agent:{row['host']}" and row["source"] in ("backup", ""):
                return Promise.REPORTS_WIN, f"its source is {row['source']!r}"
            reports = allowed.live
        elif row["state"] == "unknown" and any(life.surely_seen(self.view) for life in allowed.claims):
            reports = allowed.held if allowed.sure else allowed.claims
            reports = reports + [life for life in allowed.bindings if not allowed.sure]
        else:
            return None
        if len(reports) > 2 and table == "ips":  # Thousands may share one address.
            reports = allowed.by_port.get(row["port"], reports) if row["state"] == "live" else reports
        if not reports:  # It is shown through an overlapping subnet.
            return None
        wrong = min((self._wrong_columns(table, life.row, allowed.backup, row) for life in reports), key=len)
        return (Promise.REPORTS_WIN, f"it shows the wrong {' and '.join(wrong)}") if wrong else None

    def _wrong_columns(self, table: str, report: Row, backup: list[Row], shown: Row) -> list[str]:
        planted, wrong = self.files.planted, []
        for column in self.files.backup[table].columns:
            right = {report.get(column, "")}
            if column in FILLED_IN and (right == {""} or column in report.get("unseen", "").split()):
                right = {row[column] for row in backup} - {""} or right
            elif right == {""} and column not in COLUMNS[table]:
                before = {row[column] for row in backup}
                # Only the estate's author knows which further columns are pending work, which must not come back.
                if column in planted.get("kept_columns", ()):
                    right = before or right
                elif column not in planted.get("pending_columns", ()):
                    right |= before
            if shown[column] not in right:
                wrong.append(column)
        return wrong

    def _check_subnets(self) -> None:
        subnets, export = self.rules.subnets, self.files.export["subnets"]
        for name, subnet in subnets.by_id.items():
            rows = export.find((name,))
            if name in subnets.heard or self.files.backup["subnets"].find((name,)):
                self.tally.require(Promise.ONCE, len(rows) == 1, f"Export, subnet {name} has {len(rows)} rows")
            if rows and name in subnets.heard and ("subnets", (name,)) not in self.rules.truth.changed:
                shown = subnets.describe(rows[0])
                same = (shown.cidr, shown.racks, shown.registrar) == (subnet.cidr, subnet.racks, subnet.registrar)
                self.tally.require(Promise.REPORTS_WIN, same, f"Export, subnet {name} is not as agents report it")
