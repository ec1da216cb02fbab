"""Why a resource reads as it does: every claim with its provenance, the source of each field, and whom it waits for."""

from rollcall.model.requests import Ref
from rollcall.model.tables import Key, Row, row_fields
from rollcall.model.views import ClaimView, Explanation
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.queries import readings, related, reservations, set_apart
from rollcall.replica.queries.scopes import Scopes, tainted_by, troubles
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.verdicts import identity, verdicts
from rollcall.replica.rules.world import World

MAX_CLAIMS = 200
MAX_NAMES = 100
_FEW_PARTS = 50


def claim_view(world: World, table: str, claim: Claim) -> ClaimView:
    origin = world.claims.provenance(table, claim)
    return ClaimView(
        source=f"agent:{claim.source.host}",
        table=table,
        fields=row_fields(table, claim.row),
        current=not claim.ending,
        role="export" if table == "exports" else "claim" if claim.role == "claim" else "binding",
        reachable=claim.source.reachable,
        session=origin.session,
        sequence=origin.sequence,
        generation=origin.generation,
        term=origin.term,
        index=origin.log_index,
        at=origin.at,
        ended_index=claim.ending.log_index if claim.ending else 0,
        ended_why=claim.ending.why if claim.ending else "",
    )


def _evidence(world: World, table: str, key: Key) -> list[ClaimView]:
    """Current claims first, then ended ones from the newest, then the backup's rows."""
    claims = sorted(world.claims.find(table, key), key=lambda claim: (bool(claim.ending), -claim.number))
    found = [claim_view(world, table, claim) for claim in claims[:MAX_CLAIMS]]
    index = world.state.backup.index
    for row in world.backup.find(table, key)[:MAX_CLAIMS]:
        fields = row_fields(table, row)
        found.append(ClaimView(source="backup", table=table, fields=fields, current=False, role="backup", index=index))
    return found


def _field_sources(table: str, row: Row | None, backup: Row | None, source: str) -> dict[str, str]:
    fields, filled = readings.filled(table, row, backup) if row else ({}, [])
    return {name: "backup" if name in filled or row is backup else source for name in fields}


def hint(world: World, table: str, key: Key, verdict: verdicts.Verdict) -> str:
    """What the witnesses suggest of something that is unconfirmed."""
    if verdict.reason != "unconfirmed" or table not in ("vms", "ports") or not verdict.backup or verdict.shown:
        return ""
    vm = key[0] if table == "vms" else ""
    silent = set(verdict.waiting_for)
    ports = [row.port for row in world.backup.children("ports", vm)] if vm else [key[0]]
    for volume, *_ in world.backup.children("attachments", vm) if vm else ():
        for export in world.claims.current("exports", (volume,)):
            if not silent.isdisjoint(world.topology.hosts_named(export.row[2])):
                return f"probably there: {export.source.host} still exports its volume {volume} to {export.row[2]}"
    asked = False
    for port in ports:
        for subnet, ip, *_ in world.backup.children("ips", port):
            for record in world.claims.current("ips", (subnet, ip)):
                if record.role != "claim" and record.row.port == port:
                    return f"probably there: {record.source.host} still has {ip} bound to its port {port}"
            asked |= bool(world.topology.registrars.get(subnet))
    return "probably deleted: its addresses are no longer bound to it" if asked else "no witness can tell"


def _operators_word(world: World, table: str, key: Key, verdict: verdicts.Verdict) -> str:
    """The decisions without which the thing would not count as gone."""
    if verdict.state not in ("absent", "reserved") and not verdict.proven:
        return ""
    state, words = world.state, []
    if state.map.retired:
        words.append(f"{verdicts.some_hosts(state.map.retired)} gone for good")
    if key[0] in {"vms": state.operator.abandoned, "ports": state.operator.abandoned_ports}.get(table, ()):
        words.append("it is not going to arrive")
    if table == "ips" and verdict.state == "absent" and verdict.row:
        words.append("it may be used again")
    if state.operator.roster:
        words.append("the list of hosts is whole")
    return f". This rests on an operator's word that {', and that '.join(words)}" if words else ""


def explain(world: World, ref: Ref) -> Explanation:
    result = _explain(world, ref)
    if held := reservations.holding(world, f"{ref.kind}s", readings.key_of(ref)):
        result.reservations = [each.request.request for each in held[:MAX_NAMES]]
        more = f", as have {len(held) - 1:,} more" * (len(held) > 1)
        result.because += (
            f". Request {result.reservations[0]} has a reservation on it, for VM {held[0].request.vm}{more}"
        )
        if ref.kind == "vm" and not result.reading.fields:
            asked = reservations.view(world, held[0])
            fields = {"name": asked.name, "project": asked.project, "host": asked.host}
            fields |= {"ips": " ".join(port.ip for port in asked.ports), "volumes": " ".join(asked.volumes)}
            result.reading.fields = {name: value for name, value in fields.items() if value}
            result.field_sources = dict.fromkeys(result.reading.fields, "reservation")
    elif result.reading.state == "unknown" and set_apart.may_be_made(world, f"{ref.kind}s", readings.key_of(ref)):
        result.because += ". A create may have made it, and it may have left its host before any scan"
    elif holder := set_apart.holder(world, f"{ref.kind}s", readings.key_of(ref)):
        request = holder.partition(":")[2]
        what = f"a VM that may yet be made, by request {request}" if request else "an order that may yet take effect"
        result.because += f". It is held for {what}"
    return result


def _explain(world: World, ref: Ref) -> Explanation:
    reading = readings.read(world, ref)
    if ref.kind == "scope":
        return _explain_scope(world, Explanation(reading=reading, because=""))
    if ref.kind in ("host", "subnet"):
        return _explain_described(world, ref, Explanation(reading=reading, because=""))
    table = readings.TABLE[ref.kind]
    key = identity.locate(world, table, readings.key_of(ref))
    verdict = verdicts.judge(world, table, key)
    claims, trouble = _evidence(world, table, key), verdicts.trouble(world, table, key)
    if table == "ips":
        claims += [claim_view(world, table, claim) for claim in world.spaces.rivals(key)[:MAX_CLAIMS]]
    if table == "volumes":
        claims += _evidence(world, "attachments", key) + _evidence(world, "exports", key)
    elif trouble and trouble.root != (table, key):
        claims += [claim for claim in _evidence(world, *trouble.root) if claim.current and claim not in claims]
    shown = verdict.row if reading.fields else None
    return Explanation(
        reading=reading,
        because=verdict.because + _operators_word(world, table, key, verdict),
        claims=claims,
        field_sources=_field_sources(
            table, shown, shown and readings.counterpart(world, table, shown, verdict.backup), reading.source
        ),
        waiting_for=list(verdict.waiting_for[:MAX_NAMES]),
        hint=hint(world, table, key, verdict),
        related=[readings.read(world, each) for each in related.of(world, reading)[:MAX_NAMES]],
        queue_item=readings.item_id(*trouble.root, trouble.reason) if trouble else "",
    )


def is_brief(world: World, ref: Ref) -> bool:
    """Whether `explain` will go through only a few rows. If not, it belongs in a child."""
    if ref.kind not in readings.TABLE:
        return ref.kind != "scope"
    table, key, sides = readings.TABLE[ref.kind], readings.key_of(ref), (world.claims.columns, world.backup.columns)
    if trouble := world.troubles_of(table, key).found[table].get(key):
        table, key = trouble.root
    if not (readings.is_brief(world, ref) and readings.is_brief(world, readings.ref_of(table, key))):
        return False
    if ref.kind == "vm" and max(len(side.children["ports"].find(hash_text(ref.id))) for side in sides) > _FEW_PARTS:
        return False
    parts = related.of(world, readings.read(world, ref))
    return len(parts) <= _FEW_PARTS and all(readings.is_brief(world, part) for part in parts)


def _explain_described(world: World, ref: Ref, result: Explanation) -> Explanation:
    table = f"{ref.kind}s"
    standing = (readings.judge_host if ref.kind == "host" else readings.judge_subnet)(world, ref.id)
    result.because, result.waiting_for = standing.because, list(standing.waiting_for[:MAX_NAMES])
    result.claims = _evidence(world, table, (ref.id,))
    result.field_sources = _field_sources(table, standing.row, standing.backup, standing.source)
    state = world.state
    if ref.kind == "host":
        if switches := state.map.named_hosts.get(ref.id):
            result.because += f"; cabled to {', '.join(switches)}"
    elif state.reports_count and (subnet := world.topology.subnet(ref.id)):
        proof = checks.address_proof(world, subnet)
        result.because += f". Address proof: {proof}" if isinstance(proof, str) else f". {proof.message}"
        for what, doubts in (
            ("registrar", state.evidence.untrusted_registrars),
            ("reach", state.evidence.untrusted_reaches),
        ):
            if ref.id in doubts:
                result.because += f". Its {what} is not trusted: {doubts[ref.id]}"
    return result


def _explain_scope(world: World, result: Explanation) -> Explanation:
    scope = Scopes(world, names=MAX_NAMES).get(result.reading.id)
    result.because = scope.because or "everyone in it has answered, and nothing in it is unknown"
    result.waiting_for = scope.waiting_for
    roots = {
        trouble.root
        for name, trouble in troubles(world)
        if scope.scope == "cloud" or scope.scope in tainted_by(world, name, trouble)
    }
    for root in sorted(roots)[:10]:
        claims = _evidence(world, *root) + (_evidence(world, "attachments", root[1]) if root[0] == "volumes" else [])
        result.claims += [claim for claim in claims if claim.role != "backup"][:4]
    return result
