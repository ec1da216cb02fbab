"""One estate as every contender gets it, and the right answers, worked out with plain dictionaries."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from operator import itemgetter
from pathlib import Path

from rollcall.backup import Backup, read_backup, read_rows
from rollcall.backup.folder import TABLES
from rollcall.drill.machine import Machine, Subnets
from rollcall.model import blocks
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key, Row, Tables

# The columns in which a report can differ from the backup, which does not say where an address is.
COMPARED = {
    table: tuple(name for name in COLUMNS[table][KEY_WIDTH[table] :] if (table, name) != ("ips", "host"))
    for table in ("vms", "ports", "ips", "volumes", "attachments")
}

Answers = dict[str, int]  # Such as "vms created" and "ips in conflict".


@dataclass(frozen=True)
class Result:
    seconds: float
    stages: dict[str, float]  # When each was over, in seconds from the start.
    checked: int  # How many answers were compared.
    wrong: list[str] = field(default_factory=list)


def compare(found: Answers, expected: Answers) -> list[str]:
    return [f"{name}: {count}, not {expected[name]}" for name, count in found.items() if count != expected[name]]


def live_tables(estate: Path) -> Tables:
    files = {table: estate / "live" / f"{table}.csv" for table in COLUMNS}
    return {table: read_rows(path, table) if path.exists() else [] for table, path in files.items()}


def encoded_reports(live: Tables) -> dict[str, list[bytes]]:
    """Returns each host's blocks, as its agent would encode them."""
    own: dict[str, Tables] = defaultdict(lambda: defaultdict(list))
    for table in COLUMNS.keys() - {"subnets"}:
        place = COLUMNS[table].index("host")
        for row in live[table]:
            own[row[place]][table].append(row)
    subnets = Subnets(live["subnets"])
    return {host: blocks.encode(Machine(host, rows, subnets).whole()) for host, rows in sorted(own.items())}


class Workload:
    """Every host reports once. Events are left out: the peers have no agents to play them."""

    def __init__(self, estate: Path) -> None:
        self.live = live_tables(estate)
        self.backup: Backup = read_backup([estate / "backup"])
        self.believed: Tables = dict.fromkeys(TABLES, ()) | blocks.decode(self.backup.blocks)

    @cached_property
    def reports(self) -> dict[str, list[bytes]]:
        return encoded_reports(self.live)

    @cached_property
    def findings(self) -> dict[str, set[Key]]:
        """The keys behind each answer."""
        found = {}
        for table in COMPARED:
            live, believed = _by_key(table, self.live[table]), _by_key(table, self.believed[table])
            found[f"{table} created"] = live.keys() - believed.keys()
            found[f"{table} gone"] = believed.keys() - live.keys()
            found[f"{table} changed"] = _changed(table, live, believed)
            if table in ("vms", "ports"):
                found[f"{table} in conflict"] = {key for key, rows in live.items() if len({r[1] for r in rows}) > 1}
            elif table == "ips":
                found["ips in conflict"] = {key for key, rows in live.items() if _contested(rows)}
        users = defaultdict(set)
        for volume, vm, *_ in self.live["attachments"]:
            users[volume].add(vm)
        ordinary = {row[0] for row in self.live["volumes"] if row[4] == "false"}
        return found | {"volumes in conflict": {(volume,) for volume in ordinary if len(users[volume]) > 1}}

    @property
    def answers(self) -> Answers:
        return {name: len(keys) for name, keys in self.findings.items()}


def _changed(table: str, live: dict[Key, list[Row]], believed: dict[Key, list[Row]]) -> set[Key]:
    """The holders of an address that stays shared are not compared."""
    pick = itemgetter(*map(COLUMNS[table].index, COMPARED[table]))
    return {
        key
        for key, rows in live.items()
        for new in rows
        for old in believed.get(key, ())
        if pick(new) != pick(old) and not (table == "ips" and new[4] == old[4] == "true")
    }


def _by_key(table: str, rows: list[Row]) -> dict[Key, list[Row]]:
    grouped = defaultdict(list)
    for row in rows:
        grouped[row[: KEY_WIDTH[table]]].append(row)
    return grouped


def _contested(rows: list[Row]) -> bool:
    held = [row for row in rows if row[2]]
    return len({row[2] for row in held}) > 1 and any(row[4] == "false" for row in held)
