"""The repaired database, read through the map, must be the dump with the plan applied, and nothing else."""

import re
from collections.abc import Iterator
from itertools import chain, islice

from rollcall.database.session import Session
from rollcall.maps import ranges
from rollcall.maps.cloud import NAMED, Pair, Reading, Row
from rollcall.maps.identity import Ids, match
from rollcall.maps.mapfile import ID, Map
from rollcall.maps.numbering import Numbering
from rollcall.maps.plan import COMPARED, Plan, are_alike
from rollcall.maps.reading import blaming, shown

_SHOWN = 5
_CHECKED = COMPARED | {"subnets": ("cidr",), "hosts": (), "projects": ()}
_READS = {"deleted": ("vms",), "withheld": ("withheld", "pool"), "released": ("withheld", "pool")}
_SHORTEST_LIMIT = 15  # Of characters in a name.
_NONE = Row()


def ids_given(plan: Plan, numbering: Numbering, dump: Reading, repaired: Reading) -> Ids:
    """Returns the id that each new row has got, which is the one proposed unless the map chose its own."""
    found = match(
        {table: plan.added(table) for table in ID},
        lambda table: (row for id, row in repaired.rows[table].items() if id not in dump.rows[table]),
        by_likeness=True,
    )
    return {column: numbering.ids[column] | found[column] for column in found}


def check(map: Map, plan: Plan, ids: Ids, dump: Reading, repaired: Reading) -> None:
    comparison = _Comparison(plan, ids, dump, repaired)
    remaining = (f"vm {vm['vm']} is still there" for vm in plan.deleted if vm["vm"] in repaired.rows["vms"])
    findings = {"deleted": remaining, **{table: comparison.of_rows(table) for table in NAMED}} | {
        "ips": comparison.of_addresses(),
        "attachments": comparison.of_attachments(),
        "subnets": chain(comparison.of_rows("subnets"), comparison.of_new_pools()),
        "withheld": comparison.of_withholding(),
        "released": comparison.of_releases(),
    }
    for table, lines in findings.items():
        if found := list(islice(lines, _SHOWN)):
            names = _READS.get(table, (table,))
            read = " with ".join(str(map.reads[name]) for name in names if name in map.reads) or f"`read {names[0]}`"
            raise map.wrong(map.steps_with(f"rc_{table}"), f"{read} does not show what was staged", found)


def locked_by_the_map(plan: Plan, ids: Ids, repaired: Reading) -> list[str]:
    """Returns the VMs that the map has locked of its own accord."""
    staged = (id for id, row in plan.rows["vms"].items() if row["locked"] != "true")
    return [id for id in staged if repaired.rows["vms"][ids["vm"].get(id, id)]["locked"] == "true"]


def check_queries(map: Map, session: Session) -> None:
    """Fails if one of the map's own checks returns a row."""
    for section in map.all("check"):
        with blaming(map, section):
            columns, rows = session.columns(section.query), session.texts(section.query)
        if rows:
            found = [shown(dict(zip(columns, row, strict=True))) for row in rows[:_SHOWN]]
            raise map.wrong(section, f"it returns {len(rows):,} rows after the repair", found)


class _Comparison:
    def __init__(self, plan: Plan, ids: Ids, dump: Reading, repaired: Reading) -> None:
        self._plan, self._ids, self._dump, self._repaired = plan, ids, dump, repaired

    def _id(self, column: str, id: str) -> str:
        return self._ids.get(column, {}).get(id, id)

    def of_rows(self, table: str) -> Iterator[str]:
        staged, old, new, column = (
            self._plan.rows[table],
            self._dump.rows[table],
            self._repaired.rows[table],
            NAMED[table],
        )
        detached = {volume for (volume, _), row in self._plan.attachments.items() if row["action"] == "remove"}
        may_go = detached if table == "volumes" and not self._dump.has("volumes", "locked") else set()
        for id, row in staged.items():
            found = new.get(self._id(column, id))
            if row["action"] == "remove":
                yield from [f"{column} {id} was staged to be removed, but is still there"] * bool(found)
            elif not found:
                yield f"{column} {id} was staged ({self._describe(table, row)}), but is not there"
            elif wrong := list(self._departures(table, row, found)):
                yield f"{column} {id} was staged to {row['action']}, but has {'; '.join(wrong)}"
        for id, row in old.items():
            if id not in staged and id not in new:
                yield from [f"{column} {id} was not staged, but is gone"] * (id not in may_go)
            elif id not in staged and (changed := [c for c in self._watched(table) if new[id][c] != row[c]]):
                was, now = (shown({c: each[c] for c in changed}) for each in (row, new[id]))
                yield f"{column} {id} was not staged, but has {now}, and had {was}"
        if table in ("vms", "ports", "volumes"):  # A placeholder host or project does no harm.
            expected = {self._id(column, id) for id in staged}
            yield from (
                f"{column} {id} was not staged, but is new" for id in new if id not in old and id not in expected
            )

    def _watched(self, table: str) -> list[str]:
        """A host's or project's further columns may count its VMs."""
        return [] if table in ("hosts", "projects") else self._dump.columns[table]

    def _describe(self, table: str, row: Row) -> str:
        return shown({column: row[column] for column in ("action", *_CHECKED[table]) if row[column]})

    def _departures(self, table: str, wanted: Row, found: Row) -> Iterator[str]:
        is_locked = found["locked"] == "true"
        # A map may lock what its schema cannot describe well.
        may_be_locked = wanted["action"] == "add" or wanted["power"] == "paused"
        if is_locked != (wanted["locked"] == "true") and not (is_locked and may_be_locked):
            yield "a lock, for no reason" if is_locked else f"no lock, although {wanted['why'] or 'it had one'}"
        for column in _CHECKED[table]:
            value = self._id(column, wanted[column]) if column == "vm" else wanted[column]
            if not value or not self._dump.has(table, column) or are_alike(column, value, found[column]):
                continue
            if column == "power" and (is_locked or (value, found[column]) == ("paused", "running")):
                continue
            if column == "name" and (wanted["name_taken"] or _is_shortened(value, found[column])):
                continue
            yield f"{column} {found[column] or 'NULL'}, and not {value}"

    def of_addresses(self) -> Iterator[str]:
        removed = {id for id, row in self._plan.rows["ports"].items() if row["action"] == "remove"}
        expected: dict[Pair, set[str]] = {}
        for row in self._plan.ips:
            key = row["subnet"], row["ip"]
            kept = {each.port for each in self._dump.ips.get(key, ())} - removed if row["action"] == "add" else set()
            expected.setdefault((self._id("subnet", key[0]), key[1]), kept).add(self._id("port", row["port"]))
        for key, old in self._dump.ips.items():
            if key not in expected and self._repaired.ips.get(key) != old and not self._is_released(key):
                expected[key] = {each.port for each in old} - removed
        for (subnet, ip), ports in expected.items():
            found = {each.port for each in self._repaired.ips.get((subnet, ip), ())}
            if not found:
                yield f"address {ip} of subnet {subnet} is free, and must be taken"
            elif found - {""} != ports - {""}:
                now, wanted = (", ".join(sorted(each - {""})) or "none" for each in (found, ports))
                yield f"address {ip} of subnet {subnet} has port {now}, and not {wanted}"
        for key, holders in self._repaired.ips.items():
            if key in self._repaired.pool:
                yield f"address {key[1]} of subnet {key[0]} is taken, but `read pool` has it as free"
            elif key not in self._dump.ips and key not in expected and not self._is_stand_in(key, holders[0].port):
                yield f"address {key[1]} of subnet {key[0]} was not staged, but is taken"

    def _is_released(self, key: Pair) -> bool:
        return ranges.holds(self._plan.released.get(key[0], []), ranges.number(key[1]))

    def _is_stand_in(self, key: Pair, port: str) -> bool:
        """Returns whether a row only holds an address back: one that is not proven free, or a new subnet's own."""
        if key[0] not in self._dump.rows["subnets"]:
            return not port
        return not port and ranges.holds(self._plan.not_free.get(key[0], []), ranges.number(key[1]))

    def of_attachments(self) -> Iterator[str]:
        expected = set(self._dump.attachments)
        for (volume, vm), row in self._plan.attachments.items():
            key = self._id("volume", volume), self._id("vm", vm)
            (expected.discard if row["action"] == "remove" else expected.add)(key)
        for volume, vm in sorted(expected ^ self._repaired.attachments.keys()):
            state = "is not attached to VM {}, but must be" if (volume, vm) in expected else "must not be on VM {}"
            yield f"volume {volume} {state.format(vm)}"

    def of_new_pools(self) -> Iterator[str]:
        new = {id: row for id, row in self._repaired.rows["subnets"].items() if id not in self._dump.rows["subnets"]}
        for subnet, ip in self._repaired.pool if new else ():
            if subnet in new and not ranges.holds([ranges.usable(new[subnet]["cidr"])], ranges.number(ip)):
                yield f"address {ip} is free in the new subnet {subnet}, but no port can have it"

    def of_withholding(self) -> Iterator[str]:
        spans = {self._id("subnet", id): each for id, each in self._plan.not_free.items()}
        for subnet, (span, *_) in ranges.unguarded(self._repaired, spans).items():
            yield f"address {ranges.address(span[0])} of subnet {subnet} is not proven free, but can be given out"
        closed = {row["subnet"] for row in self._repaired.withheld} - {row["subnet"] for row in self._dump.withheld}
        yield from (f"subnet {subnet} is proven, but has been withheld" for subnet in sorted(closed - spans.keys()))
        for subnet, ip in sorted(self._dump.pool.keys() - self._repaired.pool.keys()):
            if subnet not in spans and (subnet, ip) not in self._repaired.ips:
                yield f"address {ip} of subnet {subnet} is proven free, but is no longer offered"
        for subnet, (span, *_) in ranges.unguarded(self._repaired, self._still_withheld()).items():
            yield f"address {ranges.address(span[0])} of subnet {subnet} was withheld and not released, but is free"

    def _still_withheld(self) -> dict[str, list[ranges.Span]]:
        """Returns the ranges that the dump withholds, of which the plan releases no part."""
        kept: dict[str, list[ranges.Span]] = {}
        for row in self._dump.withheld:
            subnet, released = row["subnet"], self._plan.released
            if row["first_ip"] and row["last_ip"]:
                span = ranges.span((row["first_ip"], row["last_ip"]))
                if not ranges.overlap(released.get(subnet, []), span):
                    kept.setdefault(subnet, []).append(span)
            elif subnet not in released and (cidr := self._dump.rows["subnets"].get(subnet, _NONE)["cidr"]):
                kept.setdefault(subnet, []).append(ranges.usable(cidr))
        return kept

    def of_releases(self) -> Iterator[str]:
        for subnet, ip in sorted(self._repaired.pool.keys() - self._dump.pool.keys()):
            old, at = self._dump.rows["subnets"].get(subnet), ranges.number(ip)
            if old and not ranges.holds(self._plan.released.get(subnet, []), at) and (subnet, ip) not in self._dump.ips:
                yield f"address {ip} of subnet {subnet} was not free and was not released, but is free"
        free = ranges.unguarded(self._repaired, self._plan.released)
        for subnet, spans in self._plan.released.items():
            for first, _ in ranges.without(spans, free.get(subnet, ()))[:1]:
                yield f"address {ranges.address(first)} of subnet {subnet} is proven free, but still withheld"


def _is_shortened(name: str, stored: str) -> bool:
    """Returns whether a name has lost only what a column may have no room or no characters for."""
    whole, kept = (re.sub(r"[^ -~]|\?", "", each).rstrip() for each in (name, stored))
    return whole == kept or (whole.startswith(kept) and len(stored) >= _SHORTEST_LIMIT)
