"""Which of a database's rows is which machine's. Machines know UUIDs, MACs and paths, and seldom a database's ids."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace

import msgspec

from rollcall.maps import ranges
from rollcall.maps.cloud import NAMED, Evidence, Reading, Row, grouped
from rollcall.maps.mapfile import ID
from rollcall.model.made_up import digits

Ids = dict[str, dict[str, str]]  # By id column, the id that each gives way to.
_HEX = frozenset("0123456789abcdef")


def is_uuid(text: str) -> bool:
    return len(plain := digits(text)) == 32 and _HEX.issuperset(plain)


def uuid_of(vm: Row) -> str:
    """Returns the UUID of a VM's domain, if that is known."""
    return next(filter(is_uuid, (vm["uuid"], vm["reported_vm"], vm["vm"])), "")


def path_of(row: Row) -> str:
    """Returns where a volume is stored. Agents call that `source`, a name that an export has taken."""
    return row["path"] or row["attribute_source"]


def _marks(table: str, row: Row, vms: Mapping[str, str], by_likeness: bool) -> list[object]:
    """Returns what tells a row apart without its id."""
    if table == "vms":
        return [digits(uuid_of(row)), *[row["domain"] and ("domain", row["domain"])] * by_likeness]
    if table == "ports":
        return [row["mac"] and (vms.get(row["vm"], row["vm"]), digits(row["mac"]))]
    if table == "subnets":
        return [(row["network"], row["cidr"]), *[row["cidr"]] * by_likeness]
    return [path_of(row), is_uuid(row["volume"]) and digits(row["volume"])]


def match(
    wanted: Mapping[str, Iterable[Row]], among: Callable[[str], Iterable[Row]], *, by_likeness: bool = False
) -> Ids:
    """Returns the id of the only row `among` a table's that bears each wanted row's marks.

    A likeness, such as a domain's name, will do only where both sides are known to be the same things."""
    ids: Ids = {column: {} for column in ID.values()}
    for table, column in ID.items():
        if not (rows := list(wanted.get(table, ()))):
            continue
        index: dict[object, str] = {}
        for row in among(table):
            for mark in filter(None, _marks(table, row, {}, by_likeness)):
                index[mark] = "" if mark in index else row[column]
        for row in rows:
            if found := next(filter(None, map(index.get, _marks(table, row, ids["vm"], by_likeness))), ""):
                ids[column][row[column]] = found
    return ids


def under_the_dumps_ids(evidence: Evidence, dump: Reading) -> Evidence:
    """Returns the evidence with the dump's id for whatever the store did not join, as when its backup is another."""
    evidence = _with_disks(evidence, dump)

    def is_shown(table: str, id: str) -> bool:
        return evidence.rows[table].get(id, Row())["source"].startswith("agent")

    unjoined = {
        table: [row for id, row in evidence.rows[table].items() if id not in dump.rows[table] and is_shown(table, id)]
        for table in ID
    }
    ids = match(unjoined, lambda table: (row for id, row in dump.rows[table].items() if not is_shown(table, id)))
    return _with_ports_ended(_in_the_dumps_subnets(_renamed(evidence, ids) if any(ids.values()) else evidence, dump))


def _with_ports_ended(evidence: Evidence) -> Evidence:
    """A card is as gone as its VM. The store doubts that only because it may be another VM's, with the same MAC."""
    ports = dict(evidence.rows["ports"])
    for id, row in evidence.rows["ports"].items():
        if row["reason"] == "unconfirmed" and evidence.rows["vms"].get(row["vm"], Row())["state"] == "absent":
            ports[id] = row.but(state="absent", reason="")
    return replace(evidence, rows=evidence.rows | {"ports": ports})


def _in_the_dumps_subnets(evidence: Evidence, dump: Reading) -> Evidence:
    """Moves the addresses of each subnet that the dump lacks to its only one, on that network, that includes them.

    An earlier repair may have given a range of the operator's another id, so that the store has both."""
    own, others = grouped(dump.rows["subnets"].values(), "network"), evidence.rows["subnets"]
    ranges_had = {(row["network"], row["cidr"]) for row in dump.rows["subnets"].values()}
    twins = {id for id, row in others.items() if (row["network"], row["cidr"]) in ranges_had} - dump.rows[
        "subnets"
    ].keys()
    ips = evidence.ips
    for subnet, ip in [key for key in ips if key[0] not in dump.rows["subnets"]]:
        row, holders = others.get(subnet, Row()), evidence.ips[subnet, ip]
        network = row["network"] or evidence.rows["ports"].get(holders[0].port, Row())["network"]
        homes = [
            each["subnet"] for each in own[network] if ranges.holds([ranges.usable(each["cidr"])], ranges.number(ip))
        ]
        if len(homes) == 1 and (subnet in twins or not row["cidr"]):
            ips = dict(ips) if ips is evidence.ips else ips
            ips[homes[0], ip] = (*ips.pop((subnet, ip)), *ips.get((homes[0], ip), ()))
    subnets = {id: row for id, row in others.items() if id not in twins}
    return replace(evidence, rows=evidence.rows | {"subnets": subnets}, ips=ips)


def _with_disks(evidence: Evidence, dump: Reading) -> Evidence:
    """Gives a row of volumes to each disk that no storage node lists, if the database would record it.

    It would if it has others in the same folder, or most of its VMs' disks. Any other disk is left out."""
    volumes, attachments = dict(evidence.rows["volumes"]), dict(evidence.attachments)
    paths = {row["path"] for row in dump.rows["volumes"].values()} - {""}
    folders = {path.rpartition("/")[0] for path in paths}
    known = [path_of(row) in paths for row in attachments.values() if path_of(row) and row["vm"] in dump.rows["vms"]]
    has_most = sum(known) * 2 > len(known)
    stored = {path_of(row): id for id, row in volumes.items() if path_of(row) and row["source"].startswith("agent")}
    for key, row in evidence.attachments.items():
        if row["volume"] not in volumes and (id := stored.get(path_of(row))):
            attachments[id, row["vm"]] = attachments.pop(key).but(volume=id)
        elif row["volume"] in volumes:
            volumes[row["volume"]] = volumes[row["volume"]].but(path=path_of(volumes[row["volume"]]) or path_of(row))
        elif not row.is_made_up("volume") or has_most or path_of(row).rpartition("/")[0] in folders:
            kept = {column: row[column] for column in ("volume", "made_up", "state", "source")}
            volumes[row["volume"]] = Row(kept, path=path_of(row))
        else:
            del attachments[key]
    return replace(evidence, rows=evidence.rows | {"volumes": volumes}, attachments=attachments)


def _renamed(evidence: Evidence, ids: Ids) -> Evidence:
    """A row that gets another id takes the place of any that has it."""

    def row_with(row: Row) -> Row:
        changes = {column: new[row[column]] for column, new in ids.items() if row[column] in new}
        return row.but(**changes) if changes else row

    def in_order(rows: Iterable[Row]) -> list[Row]:
        return [
            new for _, new in sorted(((new is not row, new) for row in rows for new in [row_with(row)]), key=_first)
        ]

    subnets, ports = ids["subnet"], ids["port"]
    result = replace(
        evidence,
        rows={
            table: {row[NAMED[table]]: row for row in in_order(rows.values())} for table, rows in evidence.rows.items()
        },
        attachments={(row["volume"], row["vm"]): row for row in in_order(evidence.attachments.values())},
        rivals={key: {ports.get(port, port) for port in rivals} for key, rivals in evidence.rivals.items()},
        ips={},
    )
    for (subnet, ip), holders in evidence.ips.items():
        for holder in holders:
            new = msgspec.structs.replace(holder, port=ports[holder.port]) if holder.port in ports else holder
            result.add_holder(subnets.get(subnet, subnet), ip, new)
    return result


def _first(pair: tuple[bool, Row]) -> bool:
    return pair[0]
