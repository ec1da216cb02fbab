"""Another database against what runs: `diff`, on a private copy of the ledger whose backup is replaced."""

import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import numpy as np

from rollcall.model import blocks, disabled
from rollcall.model.export_marks import KEPT_FOR
from rollcall.model.made_up import FROM_REQUEST, attribute
from rollcall.model.protocol import log
from rollcall.model.requests import Kind, Provision, Ref
from rollcall.model.rows import IpRow, SubnetRow, VmRow
from rollcall.model.tables import COLUMNS, Key, Row, row_fields, row_key
from rollcall.model.views import Difference
from rollcall.replica.control.follow import follow
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.backup.contradictions import on_offer
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.facts.rows import ordered
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries import census, diff, images, readings, reservations, set_apart, shorthand
from rollcall.replica.rules.addresses.unseen import is_still_kept
from rollcall.replica.rules.grants import owners, room
from rollcall.replica.rules.grants.reservations import port_with
from rollcall.replica.rules.moves import stopped
from rollcall.replica.rules.world import World

_ANY_PORT = "\0"  # No id has this.
_VOLUME_PROJECT = COLUMNS["volumes"].index("project")
_Record = tuple[str, Key, dict[str, str]]


class Comparison(msgspec.Struct):
    """`created`: it runs, and the database lacks it. `gone`: the database has it, and it is proven not to run."""

    index: int
    totals: dict[str, dict[str, int]]  # kind -> change -> count
    differences: list[Difference]

    @property
    def count(self) -> int:
        return sum(sum(by.values()) for by in self.totals.values())


def compare(copy: World, parts: list[bytes] | None) -> Comparison:
    """It uses the copy up. With no parts, the database is the store's own backup."""
    index, unseen, reserved = copy.state.index, _unseen(copy), _reserved(copy)
    unproven = _unproven(copy, "ips")
    ordered_for, renumbered = _ordered(copy)
    reserved = (reserved | _on_live_ports(copy, unproven) | ordered_for) - renumbered
    on_record, holders = list(_on_record(copy)), _holders(copy, reserved | unproven)
    attached = _on_live_ports(copy, {name for name in reserved if name[0] == "ips"})
    attached |= {(table, key) for table, key in reserved if table == "ips" and set_apart.reserved_port(copy, key)}
    may_stay = reserved.union(("ips", key) for key in set_apart.under_other_subnets(copy))
    shared = {key for key in holders if any(row.shared == "true" for row in _rows_of_address(copy, key))}
    subnets, baseline = _subnets_on_record(copy), copy.backup.columns
    kept_back = {name: ranges.kept_back(row) for name, row in copy.state.map.backup_subnets.items()}
    last_owners, listed_before, reserved_for = _last_owners(copy), _merged_rows(copy), _held(copy)
    in_doubt = {name for table in JUDGED for name in _unconfirmed(copy, table)}
    portless = shorthand.held_for_nobody(copy, holders)
    at_rest, stored = _of_stopped_vms(copy), images.on_record(copy)
    unproven_vms = set() if copy.state.in_incident else in_doubt
    if parts is not None:
        _replace_backup(copy, parts)
    needs_no_row = {("ips", key) for key in shorthand.never_given_out(copy, portless)}
    reserved -= needs_no_row
    excused = _excused(copy, unproven) | (renumbered & unproven) | (needs_no_row & unproven)
    excused |= unproven_vms & at_rest.keys()
    may_stay |= {name for name in at_rest if name[0] != "attachments"}
    found = [*unseen.values(), *_of_hosts(copy, unseen), *_of_subnets(copy), *_of_reservations(copy)]
    for each in diff.diff(copy, "", sys.maxsize, with_reservations=False).differences:
        table, key = readings.TABLE[each.kind], (each.within, each.id) if each.within else (each.id,)
        if shorthand.explains(copy, table, key, each) or shorthand.names_no_host(baseline, each):
            ports = shorthand.unbound_holders(baseline, key) if table == "ips" else []
            if ports and each.before["port"] not in ports:
                found.append(_doubt(table, key, f"the store's backup has port {ports[0]}, which no machine shows"))
            continue
        if each.change == "lost":
            if not copy.backup.find(table, key):
                continue
            each.change, each.after = "gone", {}
        elif each.change == "gone" and (table, key) in in_doubt:  # The ground for that went with the store's backup.
            each.change = "unknown"
        if (table, key) not in {"gone": may_stay, "unknown": excused, "created": needs_no_row}.get(each.change, ()):
            found.append(each)
    listed = {(each.kind, each.id, each.within): each for each in found}
    doubts = *_unvouched(copy, reserved, on_record), *_further_rows(copy), *_given_away(copy, last_owners)
    doubts += (
        *_reassigned(copy, holders, attached, shared),
        *_unvouched_subnets(copy, subnets, kept_back),
        *_rival_subnets(copy, subnets),
        *_contradictions(copy, parts or [], listed_before),
        *_enabled(copy, listed_before["hosts"]),
        *_on_another_vm(copy, reserved_for),
        *_unlike_stopped_vms(copy, at_rest),
        *(_doubt("volumes", (volume,), why) for volume, why in images.mixed_up(copy, stored)),
    )
    for each in doubts:
        if (first := listed.setdefault((each.kind, each.id, each.within), each)) is each:
            found.append(each)
        elif first.change != "created":  # The operator signs for a line, so that must tell of all that is wrong.
            _add_why(first, each.after["why"])
    totals: dict[str, dict[str, int]] = {}
    for (kind, change), count in Counter((each.kind, each.change) for each in found).items():
        totals.setdefault(kind, {})[change] = count
    return Comparison(index, totals, sorted(found, key=lambda each: each.change == "unknown"))


def _add_why(finding: Difference, why: str) -> None:
    if why not in (said := finding.after.get("why", "")):
        finding.after = finding.after | {"why": f"{said}; {why}" if said else why}


def _reserved(world: World) -> set[tuple[str, Key]]:
    """Nothing runs with these, but the store holds them too, so a database that does is right."""
    found = (census.take(world, table, census.RESERVED) for table in ("ips", "attachments"))
    listed = {(each.table, each.key(world, entry)) for each in found for entry in range(len(each.label))}
    apart = ((table, key) for table in reservations.HELD for key in set_apart.unshown(world, table))
    return listed.union(apart, _held(world))


def _unproven(world: World, table: str) -> set[tuple[str, Key]]:
    """What no machine shows, outside an incident. Only an incident can prove it absent or reserved."""
    return set() if world.state.in_incident else _unconfirmed(world, table)


def _unconfirmed(world: World, table: str) -> set[tuple[str, Key]]:
    found = census.take(world, table, census.UNCONFIRMED)
    return {(table, found.key(world, entry)) for entry in range(len(found.label))}


def _on_live_ports(world: World, addresses: set[tuple[str, Key]]) -> set[tuple[str, Key]]:
    """Those whose port is still there, on a host that cannot see its addresses."""
    claims, backup = world.claims, world.backup
    keys = (key for _, key in addresses)
    return {("ips", key) for key in keys if is_still_kept(world, claims.find("ips", key), backup.find("ips", key))}


def _ordered(world: World) -> tuple[set[tuple[str, Key]], set[tuple[str, Key]]]:
    """Addresses that only a VM's order tells of: those that a database needs, and those that the backup has dropped."""
    needed, dropped = set[tuple[str, Key]](), set[tuple[str, Key]]()
    for each in ordered.addresses(world):
        key = each.row[:2]
        if all(ordered.is_ordered(claim.row) for claim in world.claims.current("ips", key)):
            (needed if each.role == "claim" or world.backup.find("ips", key) else dropped).add(("ips", key))
    return needed, dropped


def _excused(copy: World, on_record: set[tuple[str, Key]]) -> set[tuple[str, Key]]:
    """Of the unproven: what the database lacks too, and the addresses that an incident would hold reserved."""
    unproven = {name for table in JUDGED for name in _unproven(copy, table)}
    listed = {name for name in unproven if copy.backup.find(*name)}
    addresses = {name for name in listed if name[0] == "ips"}
    ended = {name for name in unproven - listed if not copy.claims.current(*name)}
    return ended | (addresses & on_record) | _on_live_ports(copy, addresses - on_record)


def _held(world: World) -> dict[tuple[str, Key], Provision]:
    """By reservations."""
    names = ((table, key) for table in reservations.HELD for key in reservations.promised(world, table))
    return {name: held.request for name in names for held in reservations.holding(world, *name)}


def _of_reservations(world: World) -> list[Difference]:
    """A database that lacks one of these would give it out."""
    found = []
    for (table, key), request in _held(world).items():
        ref = readings.ref_of(table, key)
        if not world.backup.find(table, key) and readings.read(world, ref).state != "live":
            own = {"reservation": request.request, "vm": request.vm}
            found.append(
                Difference(
                    kind=ref.kind, id=ref.id, within=ref.within, project=request.project, change="created", after=own
                )
            )
    return found


def _on_record(world: World) -> Iterator[_Record]:
    """Of what runs, the values that only the store's own backup gives, a new VM's request, or the operator."""
    claims = world.claims
    for table in ("vms", "ports", "volumes"):
        found = census.take(world, table, census.LIVE)
        if table == "vms":
            for vm in map(VmRow._make, claims.columns.rows(table, found.claim[found.backup < 0])):
                if vm.project and "project" in (*blanks.unseen(vm), *attribute(vm, FROM_REQUEST).split()):
                    yield table, vm[:1], {"project": vm.project}
        is_blank = np.any(list(blanks.each_lacking(claims.columns, table, found.claim).values()), axis=0)
        found = found.only(is_blank & (found.backup >= 0))
        sides = claims.columns.rows(table, found.claim), world.backup.columns.rows(table, found.backup)
        for row, old in zip(*sides, strict=True):
            supplied = blanks.supplied(table, row, old)
            if table == "volumes" and readings.declared_multiattach(world, old[0]):
                supplied.pop("multiattach", None)
            yield table, old[:1], supplied
    for volume in world.state.operator.volume_kinds:
        if declared := readings.declared_multiattach(world, volume):
            yield "volumes", (volume,), {"multiattach": declared}


def _last_owners(world: World) -> dict[str, list[str]]:
    """Of the volumes that name no project."""
    sides = world.claims.columns, world.backup.columns
    unnamed = {key for side in sides for key in side.rows("volumes", side.scan("volumes", _VOLUME_PROJECT, ""), 1)}
    return {volume: owners.of_volume(world, volume) for (volume,) in unnamed}


def _given_away(copy: World, last_owners: dict[str, list[str]]) -> Iterator[Difference]:
    for volume, projects in sorted(last_owners.items()):
        for row in copy.backup.find("volumes", (volume,)) if projects else ():
            if row.project not in ("", *projects):
                yield _unshown("volumes", (volume,), [("project", projects[0], row.project)])


def _doubt(table: str, key: Key, why: str) -> Difference:
    ref = readings.ref_of(table, key)
    return Difference(kind=ref.kind, id=ref.id, within=ref.within, project="", change="unknown", after={"why": why})


def _unvouched(copy: World, reserved: set[tuple[str, Key]], on_record: list[_Record]) -> Iterator[Difference]:
    """Where the database departs from the store, and no machine can say which is right."""
    for table, key in sorted(reserved):
        if not copy.backup.find(table, key):
            yield _doubt(table, key, "the store holds it reserved. Add it to the database, or release it")
    for table, key, values in on_record:
        for fields in (row_fields(table, row) for row in copy.backup.find(table, key)):
            if other := [(name, value, fields[name]) for name, value in values.items() if fields[name] != value]:
                yield _unshown(table, key, other)


def _unshown(table: str, key: Key, columns: list[tuple[str, str, str]]) -> Difference:
    """Returns the doubt about these columns, each given with the store's value and the database's."""
    ours = ", ".join(f"{name} {value}" for name, value, _ in columns)
    theirs = ", ".join(f"{name} {value or '(none)'}" for name, _, value in columns)
    return _doubt(table, key, f"the store has {ours}, which no machine shows, and the database has {theirs}")


def _holders(world: World, reserved: set[tuple[str, Key]]) -> dict[Key, set[str]]:
    """The ports for which the store keeps each reserved address."""
    keys = (key for table, key in reserved if table == "ips")
    return {
        key: {row.port for row in _rows_of_address(world, key)}
        | {port for held in reservations.holding(world, "ips", key) for port in _ports_for(world, held, key)}
        for key in keys
    }


def _rows_of_address(world: World, key: Key) -> list[IpRow]:
    told = [claim.row for claim in world.claims.find("ips", key)]
    return [row for row in told if ordered.stands(world, "ips", row)] or [*world.backup.find("ips", key), *told]


def _ports_for(world: World, held: Reservation, key: Key) -> set[str]:
    """Until its VM is built, the caller may give the address any port."""
    if port := port_with(world, held, key[0], key[1]):
        return {port}
    return set() if world.claims.current("vms", (held.request.vm,)) else {_ANY_PORT}


def _stated(copy: World, table: str, key: Key) -> list[Any]:
    """The database's rows, without those that reading an export adds."""
    rows = copy.backup.find(table, key)
    return [row for row in rows if not attribute(row, KEPT_FOR)] or rows


def _reassigned(
    copy: World, holders: dict[Key, set[str]], attached: set[tuple[str, Key]], shared: set[Key]
) -> Iterator[Difference]:
    for key, ports in sorted(holders.items()):
        rows = _stated(copy, "ips", key)
        named = {row.port for row in rows} - {""}
        if (others := named - ports) and _ANY_PORT not in ports:
            yield _doubt("ips", key, f"the store holds it reserved, but not for port {min(others)}")
        elif rows and not named and ("ips", key) in attached:
            yield _doubt("ips", key, "the store holds it for a port that is live, and the database for none")
        elif key not in shared and any(row.shared == "true" for row in rows):
            yield _doubt("ips", key, "the store holds it reserved, and only the database calls it shared")


def _on_another_vm(copy: World, reserved_for: dict[tuple[str, Key], Provision]) -> Iterator[Difference]:
    """A reservation's address, on a port that a machine shows with another VM, or with neither a VM nor it."""
    for (table, key), request in reserved_for.items():
        for row in copy.backup.find(table, key) if table == "ips" else ():
            is_shown = any(claim.row.port == row.port for claim in copy.claims.current("ips", key))
            vms = {claim.row.vm for claim in copy.claims.current("ports", (row.port,))} - {request.vm}
            if any(vms) or (vms and not is_shown):
                yield _doubt(table, key, f"the store holds it reserved, but not for port {row.port}")


def _of_stopped_vms(world: World) -> dict[tuple[str, Key], Row]:
    """Returns the backup's rows of the stopped VMs that no host has, and of their ports and attachments."""
    tables = "vms", "ports", "attachments"
    found = ((table, row) for table in tables for row in world.backup.columns.rows(table, stopped.rows(world, table)))
    return {(table, row_key(table, row)): row for table, row in found}


def _unlike_stopped_vms(copy: World, on_record: dict[tuple[str, Key], Row]) -> Iterator[Difference]:
    """No machine shows these, so the database must have them as the store does, and no others."""
    listed = _of_stopped_vms(copy)
    for name in sorted(on_record.keys() | listed.keys()):
        (table, key), old, new = name, on_record.get(name), next(iter(copy.backup.find(*name)), None)
        if table == "attachments" or copy.claims.current(table, key):  # The first are among the reserved.
            continue
        if not old:
            yield _doubt(table, key, "only the database has it, as stopped or a stopped VM's, and no machine shows it")
        elif not new:
            yield _doubt(table, key, "the store keeps it, as stopped or a stopped VM's. Add it, or abandon the VM")
        elif other := _unrecorded(copy, table, old, new):
            yield _unshown(table, key, [(COLUMNS[table][at], old[at], new[at]) for at in other])


def _unrecorded(copy: World, table: str, old: Row, new: Row) -> list[int]:
    """Returns the columns in which the new row has neither the backup's value nor the last report's."""
    told = [claim.row for claim in copy.claims.find(table, old[:1])[-1:]]
    other = (at for at in diff.differing(table, old, new) if COLUMNS[table][at] != "host")
    return [
        at
        for at in other
        if (new[at] != stopped.STOPPED if COLUMNS[table][at] == "power" else all(row[at] != new[at] for row in told))
    ]


def _merged_rows(world: World) -> dict[str, dict[str, Row]]:
    return {"hosts": dict(world.state.map.backup_hosts), "subnets": dict(world.state.map.backup_subnets)}


def _contradictions(copy: World, parts: list[bytes], before: dict[str, dict[str, Row]]) -> Iterator[Difference]:
    """The store goes by the safer of two rows for a host or subnet. Whatever reads the database need not."""
    now = _merged_rows(copy)
    for table, rows in blocks.decode(parts, now).items():
        kind: Kind = "host" if table == "hosts" else "subnet"
        for name, count in sorted(Counter(row[0] for row in set(rows)).items()):
            if count > 1 and now[table].get(name) != before[table].get(name):
                why = f"the database has {count} rows for it, which differ"
                yield Difference(kind=kind, id=name, project="", change="unknown", after={"why": why})


def _enabled(copy: World, before: dict[str, Row]) -> Iterator[Difference]:
    """Yields each host that the store's backup had disabled, and that would now take new VMs."""
    known = copy.state.map
    for host, old in sorted(before.items()):
        was_disabled = disabled.is_disabled(old) and disabled.word(old) != disabled.TEMPORARILY
        is_excused = disabled.word(known.roster_hosts.get(host)) and not room.is_disabled(copy, host)
        if was_disabled and not is_excused and (new := known.backup_hosts.get(host)) and not disabled.is_disabled(new):
            yield _unknown(host, "the store has it disabled, which no machine shows, and the database does not")


def _subnets_on_record(world: World) -> dict[str, SubnetRow]:
    reported = {name: min(rows) for name, rows in world.state.map.reported_subnets.items() if rows}
    rows = (reported | world.state.map.backup_subnets | world.state.map.added_subnets).items()
    return {name: row for name, row in rows if readings.read(world, Ref(kind="subnet", id=name)).state != "absent"}


def _unvouched_subnets(
    copy: World, on_record: dict[str, SubnetRow], kept_back: dict[str, list[range]]
) -> Iterator[Difference]:
    """Machines outrank the record, in whatever they report."""
    known = copy.state.map
    for name, old in sorted(on_record.items()):
        new, reported = known.backup_subnets.get(name), known.reported_subnets.get(name) or ()
        is_current = all(row.cidr == old.cidr for row in reported)
        gateways = {ip for row in reported for ip in ranges.gateways(row)} or set(
            ranges.gateways(old) if is_current else ()
        )
        stated = _pools(reported) or _pools([old] * is_current)
        if not new:
            why = "the store has it on record, and the database lacks it"
        elif not reported and (new.cidr, new.network) != (old.cidr, old.network or new.network):
            why = f"the store has it as {old.cidr} on network {old.network}, which no machine shows"
        elif old.racks and new.racks and not reported and sorted(new.racks.split()) != sorted(old.racks.split()):
            why = f"the store has it in the racks {old.racks}, which no machine shows"
        elif old.registrar and not reported and new.registrar not in ("", old.registrar):
            why = f"the store has {old.registrar} for its registrar, which no machine shows"
        elif lacking := gateways.difference(ranges.gateways(new)):
            why = f"the database lacks its gateway, {min(lacking)}"
        elif any(ranges.without(on_offer(new), pools) for pools in stated):
            why = "the store has narrower allocation pools for it"
        elif ranges.common(on_offer(new), kept_back.get(name, [])):
            why = "the database would give out addresses that the store's backup keeps back"
        else:
            continue
        yield Difference(kind="subnet", id=name, project="", change="unknown", after={"why": why})


def _pools(rows: Iterable[SubnetRow]) -> list[list[range]]:
    return [pools for row in rows if (pools := ranges.pools(row)) is not None]


def _rival_subnets(copy: World, on_record: dict[str, SubnetRow]) -> Iterator[Difference]:
    """A subnet that no machine uses yet may be new. But over the range of another, it would give addresses twice."""
    listed = copy.state.map.backup_subnets
    for name in sorted(listed.keys() - on_record.keys()):
        own = ranges.extent(listed[name])
        near = (row for row in on_record.values() if row.network == listed[name].network)
        if rivals := [row.subnet for row in near if ranges.common(ranges.extent(row), own)]:
            why = f"only the database has it, and it overlaps subnet {min(rivals)}"
            yield Difference(kind="subnet", id=name, project="", change="unknown", after={"why": why})


def _replace_backup(copy: World, parts: list[bytes]) -> None:
    def commit(entry: entries.Entry) -> None:
        follow(copy, log.Entry(copy.state.index + 1, copy.state.term, "data", entries.encode(entry, copy.state.at)))

    def rule(*decided: effects.Effect) -> None:
        commit(together(copy, [effects.Ruling(list(decided))]))

    rule(effects.BackupDropped([], {}), effects.BackupNamed("compared", len(parts), ""))
    for number, part in enumerate(parts):
        commit(entries.BackupPart("compared", number, part))
    rule(effects.Renamed(list(map(str, copy.state.backup.unrenamed))))


def _unknown(host: str, why: str) -> Difference:
    return Difference(kind="host", id=host, project="", change="unknown", after={"why": why})


def _unseen(world: World) -> dict[str, Difference]:
    """Wherever something may run that neither side lists."""
    topology = world.topology
    guests = topology.unsure_guests.by_owner.items()
    whys = {host: "one of its VMs may have more" for host, tables in guests if {"attachments", "ports"} & {*tables}}
    whys |= dict.fromkeys(topology.unsure, "its agent cannot see everything")
    whys |= {host: "it does not answer" for host in topology.hosts if not topology.answers(host)}
    if not is_settled(world):
        whys["*"] = "reports are still coming in"
    elif world.state.in_incident and not world.cover.hosts_whole():
        whys["*"] = "nothing proves the list of hosts whole: see `rollcall roster confirm`"
    return {host: _unknown(host, why) for host, why in sorted(whys.items())}


def _of_hosts(copy: World, unseen: dict[str, Difference]) -> list[Difference]:
    known, topology = copy.state.map, copy.topology
    absent = (host for host in known.backup_hosts if not (topology.answers(host) or host in known.retired))
    rows = known.reported_hosts.values()
    return [
        *(_unknown(host, "it has no agent") for host in sorted(absent) if host not in unseen),
        *(
            each
            for row in sorted(rows)
            if topology.answers(row.host)
            for each in _columns("hosts", [row], row.host, copy)
        ),
    ]


def _of_subnets(copy: World) -> list[Difference]:
    known, found = copy.state.map, []
    for name in sorted({*filter(known.reported_subnets.get, known.reported_subnets), *known.added_subnets}):
        found += _columns("subnets", known.reported_subnets.get(name) or [known.added_subnets[name]], name, copy)
    return found


def _columns(table: str, reported: Iterable[Row], name: str, copy: World) -> list[Difference]:
    """Of a host or a subnet. Few databases or machines give every column, so a blank on either side says nothing."""
    known = copy.state.map
    kind: Kind = "host" if table == "hosts" else "subnet"
    if not (listed := known.backup_hosts.get(name) if table == "hosts" else known.backup_subnets.get(name)):
        return [Difference(kind=kind, id=name, project="", change="created")]
    before, after = {}, {}
    for row in sorted(reported):
        for column, was, now in zip(COLUMNS[table], listed, row, strict=False):
            if was and now and sorted(was.split()) != sorted(now.split()) and column not in blanks.unseen(row):
                before[column], after[column] = was, now
    return [Difference(kind=kind, id=name, project="", change="changed", before=before, after=after)] * bool(before)


def _further_rows(copy: World) -> Iterator[Difference]:
    """`diff` looks at one row for each thing. Where the database has several, a machine must show each."""
    columns = copy.backup.columns
    for table in JUDGED:
        numbers = np.arange(len(columns.keys[table]))
        repeated = columns.rows(table, numbers[columns.index[table].before(numbers) >= 0])
        for key in sorted({row_key(table, row) for row in repeated}):
            rows, shown = _stated(copy, table, key), [claim.row for claim in copy.claims.current(table, key)]
            odd = [old for old in rows if all(diff.differing(table, row, old) for row in shown or rows[:1])]
            is_shared = table == "ips" and all(row.shared == "true" for row in rows)
            if len(rows) > 1 and odd and (shown or not is_shared):
                yield _doubt(table, key, f"the database has {len(rows)} rows, and no machine shows {odd[0][:-1]}")
