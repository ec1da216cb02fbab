"""A dump is stale, but mostly right. A read that mostly contradicts the machines has a wrong column, unit or id."""

from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

from rollcall.maps.cloud import NAMED, Evidence, Reading, Row
from rollcall.maps.mapfile import MARK, Map
from rollcall.maps.plan import COMPARED, are_alike, reported

_FEWEST = 3  # Of rows. Fewer may all have changed.
# After days, or an outage, a sound dump may be wrong about any number of these.
_PASSING = ("host", "power", "name", "project", "port")


class _Tally(NamedTuple):
    table: str
    column: str
    compared: int
    wrong: list[str]


def check_reads(map: Map, dump: Reading) -> None:
    """Fails if the reads lack what a repair depends on, or contradict each other."""
    for column in ("locked", "power"):
        if not dump.has("vms", column):
            raise map.wrong(map.reads["vms"], f"a repair needs its column `{column}`")
    for table, needed in (("ips", "subnets"), ("ips", "ports"), ("attachments", "volumes"), ("volumes", "attachments")):
        if table in dump.columns and needed not in dump.columns and (needed != "ports" or dump.has("ips", "port")):
            raise map.wrong(map.reads[table], f"a repair also needs `read {needed}`")
    if any(row["pooled"] == "true" for row in dump.rows["subnets"].values()) and "pool" not in dump.columns:
        raise map.wrong(map.reads["subnets"], "some are pooled, so a repair also needs `read pool`")
    if "volumes" in dump.columns and not dump.has("volumes", "locked"):
        for volume in sorted(dump.rows["volumes"].keys() - {volume for volume, _ in dump.attachments}):
            raise map.wrong(map.reads["volumes"], "a repair needs its column `locked`", [f"{volume} is on no VM"])
    for subnet, ip in dump.ips:
        if subnet not in dump.rows["subnets"]:
            raise map.wrong(map.reads["ips"], "`read subnets` lacks a subnet", [f"subnet {subnet}, ip {ip}"])


def check(map: Map, evidence: Evidence, dump: Reading, *, is_fresh: bool) -> None:
    """Fails if most of a read contradicts the machines. Of a dump that is not fresh, nearly all must."""
    for table, column, compared, wrong in _tallies(evidence, dump):
        is_wrong = len(wrong) * 2 > compared if is_fresh else len(wrong) * 10 > compared * 9 and column not in _PASSING
        if is_wrong and len(wrong) >= (_FEWEST if is_fresh else _FEWEST * 3):
            problem = f"the machines contradict its `{column}` in {len(wrong):,} of {compared:,} rows"
            raise map.wrong(map.reads[table], problem, wrong[:5])


def check_unread(map: Map, evidence: Evidence, dump: Reading) -> list[str]:
    """Fails if VMs have a kind of thing that the map neither reads nor says `never` of. Returns what is unproven."""
    ports = {id: row["vm"] for id, row in evidence.rows["ports"].items() if row["state"] == "live" and row["vm"]}
    disks = [row for row in evidence.attachments.values() if row["state"] == "live"]
    listed = {id for id, row in evidence.rows["volumes"].items() if row["state"] == "live"}
    shown = {
        "ports": (f"vm {vm} has port {port}" for port, vm in ports.items()),
        "ips": (
            f"vm {ports[each.port]} has ip {ip}"
            for (_, ip), holders in evidence.ips.items()
            for each in holders
            if each.state == "live" and each.port in ports
        ),
        "volumes": (f"vm {row['vm']} has volume {row['volume']}" for row in disks if row["volume"] in listed),
    }
    unread = [table for table in shown if table not in dump.columns and table not in map.never]
    for table in unread:
        if found := list(islice(shown[table], 5)):
            problem = (
                f"a repair would lack the newer {table}. If your database records none, say `{MARK} never {table}`"
            )
            raise map.wrong(f"no `read {table}`", problem, found)
    unlisted = "VMs have disks that no storage agent lists. With no `read volumes`, a repair would lack the newer ones."
    return [unlisted] if disks and "volumes" in unread else []


def _tallies(evidence: Evidence, dump: Reading) -> Iterator[_Tally]:
    for table in (table for table in COMPARED if table in dump.columns):
        old, key = dump.rows[table], NAMED[table]
        live = [row for row in evidence.rows[table].values() if row["state"] == "live" and (row["vm"] or key != "port")]
        unmatched = [id for id in old if evidence.rows[table].get(id, Row())["state"] not in ("live", "reserved")]
        new = [f"{key} {row[key]} runs, but is not read" for row in live if row[key] not in old]
        yield _Tally(table, key, len(live), new[: len(unmatched)])
        pairs = [(old[row[key]], reported(table, row, dump)) for row in live if row[key] in old]
        for column in COMPARED[table]:
            values = [(row, own[column]) for row, own in pairs if column in own and row["locked"] != "true"]
            wrong = [
                f"{key} {row[key]} has {column} {row[column] or 'NULL'} in the dump, and {value} on its machine"
                for row, value in values
                if not are_alike(column, row[column], value)
            ]
            yield _Tally(table, column, len(values), wrong)
    if "ips" in dump.columns:
        yield from _of_addresses(evidence, dump)


def _of_addresses(evidence: Evidence, dump: Reading) -> Iterator[_Tally]:
    compared, lacking, elsewhere = 0, [], []
    for (subnet, ip), (holder, *_) in evidence.ips.items():
        if holder.state == "live" and holder.port in dump.rows["ports"]:
            compared += 1
            if not (old := dump.ips.get((subnet, ip))):
                lacking.append(f"port {holder.port} has {ip} in subnet {subnet}, which is not read")
            elif dump.has("ips", "port") and all(each.port != holder.port for each in old):
                elsewhere.append(f"{ip} has port {old[0].port or 'NULL'} in the dump, and {holder.port} on its machine")
    yield from (_Tally("ips", "ip", compared, lacking), _Tally("ips", "port", compared, elsewhere))
