"""One resource as the API shows it."""

from collections.abc import Sequence
from typing import NamedTuple

from rollcall.model import made_up
from rollcall.model.actions import LINK_DOWN
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.export_marks import KEPT_FOR, ONE_SIDE, SHARING_UNPROVEN
from rollcall.model.requests import Kind, Ref
from rollcall.model.rows import IpRow
from rollcall.model.tables import KINDS, Key, Row, first_part, row_fields, unpack_attributes
from rollcall.model.views import Reading, ScopeView, State
from rollcall.replica.columns.tables import hash_key
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows import dropped, ordered
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.volume_names import BY_VOLUME
from rollcall.replica.queries import set_apart, sides
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.queries.status import host_view
from rollcall.replica.rules.addresses import crossings
from rollcall.replica.rules.conflicts.troubles import is_leftover, rows_for_holder
from rollcall.replica.rules.grants.holders import volume_kind
from rollcall.replica.rules.grants.owners import LAST_PROJECT
from rollcall.replica.rules.verdicts import identity, verdicts
from rollcall.replica.rules.world import World

TABLE: dict[Kind, str] = {"vm": "vms", "port": "ports", "ip": "ips", "volume": "volumes", "attachment": "attachments"}
KIND: dict[str, Kind] = {table: kind for kind, table in TABLE.items()}
_FEW_ROWS = 200
VERDICT_COLUMNS = ("state", "reason", "source", "report", "from_backup")  # Of an export.
EXPORT_COLUMNS = (*VERDICT_COLUMNS, "proof")
DISPUTED = "disputed"  # A further column, which only VMs may have.
# An agent that leaves one of these out says that it does not hold. An export that is now the backup may have them.
_MARKS = frozenset(
    {"witness", "held", "seen", "via", "needs_witness", "unseen", "unsure", "unsure_why", "cannot", "ghost_ports"}
    | {"leftover", "rescued", "saved", "features", "cut_off", "unclaimed", "allowed_ranges", "trunk_parent"}
    | {
        "bases",
        "shareable",
        "readonly",
        "alias_of",
        "exports",
        "exact_pairs",
        "unpaired",
        "omits",
        "renumbered",
        "folders",
        made_up.FILES,
        made_up.FILE,
        "rereading",
        "unwitnessed",
        "resizing",
        "erased",
        "default_dns",
        "unopened",
        "polled",
        "only_stores",
        "restarting",
        "calls",
        "dhcp_ranges",
        "in_trash",
        "starts_at_boot",
        "stopped_by",
        "transient",
    }
    | {"cpu_topology", "video_model", "guest_agent", "other_uuids", "unfiltered", "kept_back", "port_options"}
    | {"fittings", "extra_specs", "image_properties", "qos", "extensions", "memberless", LINK_DOWN}
    | {"unheld", "snapshots", "unlisted", KEPT_FOR, LAST_PROJECT, ONE_SIDE, SHARING_UNPROVEN}
    | made_up.MARKS
)


class Judgement(NamedTuple):
    """The verdict on a host or subnet."""

    state: State
    reason: str
    because: str
    source: str
    row: Row | None
    backup: Row | None
    waiting_for: tuple[str, ...] = ()


def key_of(ref: Ref) -> Key:
    if ref.kind not in ("ip", "attachment"):
        return (ref.id,)
    if not ref.within:
        raise BadInput(f"Say which {'subnet' if ref.kind == 'ip' else 'volume'} the {ref.kind} belongs to.")
    return ref.within, canonical_ip(ref.id.strip()) if ref.kind == "ip" else ref.id


def ref_of(table: str, key: Key) -> Ref:
    return Ref(kind=KIND[table], id=key[-1], within=key[0] if len(key) > 1 else "")


def item_id(table: str, key: Key, reason: str) -> str:
    """Of a conflict or move in the queue."""
    return f"{reason}:{' '.join(words(table, key))}"


def words(table: str, key: Key) -> list[str]:
    """As a command names it."""
    within = ("--subnet" if table == "ips" else "--volume", key[0]) if len(key) > 1 else ()
    return [KIND[table], key[-1], *within]


def header(attribute: str) -> str:
    """Its name in an export, and so in a backup that was one."""
    return f"attribute_{attribute}" if attribute in (*EXPORT_COLUMNS, DISPUTED) else attribute


def counterpart(world: World, table: str, row: Row, listed: Sequence[Row]) -> Row | None:
    """Which of the backup's rows for a resource goes with this row. A shared address has one for each holder."""
    if table == "ips" and listed:
        if ordered.stands(world, table, row):
            return None
        address, holders = IpRow._make(row), list(map(IpRow._make, listed))
        if address.port and any(old.shared == "true" for old in holders):
            listed = rows_for_holder(address, holders)
    return next(iter(listed), None)


def filled(table: str, row: Row, backup: Row | None) -> tuple[dict[str, str], list[str]]:
    """A report's fields, with what no agent can see taken from the backup; and the names of those."""
    fields = row_fields(table, row)
    if not backup or backup is row:
        return fields, []
    taken = blanks.supplied(table, row, backup)
    if backup[-1] not in ("", row[-1]):
        said = set(map(header, fields))
        for name, value in unpack_attributes(backup[-1]).items():
            if header(name) not in said and name not in _MARKS and first_part(name) not in _MARKS:
                taken[name] = value
    return fields | taken, sorted(taken)


def judge_host(world: World, name: str) -> Judgement:
    known, backup = world.topology.hosts.get(name), world.state.map.backup_hosts.get(name)
    if not known:
        if name in world.state.map.retired:
            return Judgement("absent", "", "an operator retired it", "operator", backup, backup)
        windows = world.cover.anywhere(*KINDS)
        if world.state.reports_count and windows.whole():
            return Judgement("absent", "", "no list or witness names it", "", None, None)
        return Judgement(
            "unknown", "unconfirmed", "nothing names it so far", "", None, None, windows.missing + windows.attested
        )
    view = host_view(world, name)
    because = f"its agent is {view.status}" + (f": {view.detail}" if view.detail else "")
    because += "; an operator attested that it is off" * view.attested
    if view.status in ("reported", "covered"):
        return Judgement("live", "", because, known.source, known.row, backup)
    reason = "conflict" if view.status == "clone" else "unreachable"
    return Judgement("unknown", reason, because, known.source, known.row, backup, (name,))


def judge_subnet(world: World, name: str) -> Judgement:
    subnet, backup = world.topology.subnet(name), world.state.map.backup_subnets.get(name)
    row, source = (subnet.row, subnet.source) if subnet else (None, "")
    reporters = world.topology.reporters(name)
    if subnet and reporters:
        speaker = next((reporter for reporter in reporters if reporter.reachable), reporters[0])
        source = f"agent:{speaker.host}"
        if subnet.contradicted:
            return Judgement("unknown", "conflict", "agents describe it differently", source, row, backup)
        if speaker.reachable:
            return Judgement("live", "", "reachable agents report it", source, row, backup)
        silent = tuple(reporter.host for reporter in reporters)
        return Judgement("unknown", "unreachable", "no host that reported it answers", source, row, backup, silent)
    windows = world.cover.reach(subnet)
    if source != "operator" and not (world.state.reports_count and windows.whole()):
        silent = windows.missing + windows.attested
        return Judgement("unknown", "unconfirmed", "no agent reports it so far", source, row, backup, silent)
    state = world.state  # A seal stands in for a retired registrar. One that answers has the last word.
    if subnet and (not subnet.registrar or (name in state.operator.sealed and subnet.registrar in state.map.retired)):
        return Judgement("reserved", "", "it is on record, but no agent describes it", source, row, backup)
    if name in world.claims.notes.subnet_numbers and len(crossings.rows_in(world.claims, [name])):
        return Judgement("reserved", "", "agents have addresses in it, but none describes it", source, row, backup)
    return Judgement("absent", "", "no agent reports it", source, row, backup)


def scope_reading(world: World, scope: ScopeView) -> Reading:
    fields = {"because": scope.because}
    return Reading(kind="scope", id=scope.scope, state=scope.state, fields=fields, index=world.state.index)


def is_brief(world: World, ref: Ref) -> bool:
    """Whether it has few rows. An address that every clone of an image claims has thousands, as has a shared volume."""
    if ref.kind not in TABLE:
        return True
    key, tables = key_of(ref), ("attachments", "exports") if TABLE[ref.kind] in BY_VOLUME else (TABLE[ref.kind],)
    indexes = ((side.columns.index[table], table) for side in (world.claims, world.backup) for table in tables)
    return all(len(index.find(hash_key(table, key))) <= _FEW_ROWS for index, table in indexes)


def read(world: World, ref: Ref, scopes: Scopes | None = None) -> Reading:
    if ref.kind == "scope":
        return scope_reading(world, (scopes or Scopes(world)).get(ref.id))
    reading = Reading(kind=ref.kind, id=ref.id, within=ref.within, state="unknown", index=world.state.index)
    if ref.kind in ("host", "subnet"):
        standing = (judge_host if ref.kind == "host" else judge_subnet)(world, ref.id)
        reading.state, reading.reason, reading.source = standing.state, standing.reason, standing.source
        reading.fields = filled(f"{ref.kind}s", standing.row, standing.backup)[0] if standing.row else {}
        _placed(reading)
    else:
        table, key = TABLE[ref.kind], key_of(ref)
        verdict = verdicts.judge(world, table, identity.locate(world, table, key))
        reading.id, reading.state, reading.reason = key[-1], verdict.state, verdict.reason
        if verdict.state == "absent" and (holder := set_apart.holder(world, table, key)):
            reading.state, reading.source = "reserved", holder
            return reading
        if verdict.state == "absent" and not verdict.row and set_apart.may_be_made(world, table, key):
            reading.state, reading.reason = "unknown", "unconfirmed"
        if verdict.proven:
            reading.absent_index, reading.absent_at = verdict.proven.index, verdict.proven.at
        if row := verdict.row:
            show(world, reading, row, counterpart(world, table, row, verdict.backup), next(iter(verdict.shown), None))
    return reading


def show(world: World, reading: Reading, row: Row, backup: Row | None, claim: Claim | None) -> Reading:
    """Give a reading that has its state the fields of this row, which is the claim's or else the backup's.
    A claim that may be older than what reads have shown gives none."""
    table = TABLE[reading.kind]
    if claim and reading.state != "live" and dropped.is_outdated(world.claims, table, claim):
        return reading
    reading.fields = filled(table, row, backup)[0]
    if table in BY_VOLUME:
        (reading.fields["volume"],) = world.claims.names.own(table, row[:1])
    if table == "volumes":
        reading.fields.pop(LAST_PROJECT, None)  # An export's word. Another project's VM may have had it since.
    if table == "volumes" and (flag := declared_multiattach(world, reading.fields["volume"])):
        reading.fields["multiattach"] = flag
    if table == "vms" and reading.state == "live" and is_leftover(row[-1]):  # No other host has it.
        reading.fields["power"] = "stopped"
    if table == "vms" and reading.state == "reserved":  # Its last report is from before it lost its domain.
        reading.fields["power"] = "stopped"
    reading.source = f"agent:{claim.source.host}" if claim else "backup"
    if claim and reading.state == "unknown":
        reading.disputed = sides.disputed(world, table, row)
    return _placed(reading)


def declared_multiattach(world: World, volume: str) -> str:
    """That column's value by the operator's word, if no machine has overruled it."""
    word = world.state.operator.volume_kinds.get(volume)
    return str(word == "multi").lower() if word and volume_kind(world, volume) == word else ""


def _placed(reading: Reading) -> Reading:
    reading.host = reading.fields.get("host", "") if reading.state != "absent" else ""
    return reading
