"""What a standby forgets: things that ended before the cut, and that the backup lacks. See `facts.standby`.

The database has had its say on them, so a rebuild is left with all that a new store would learn from that backup.
"""

from rollcall.model.tables import Key
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.facts import effects
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.reported import FORGOTTEN
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.world import World


def due(world: World) -> int:
    """The horizon of a sweep of all history, if one is owed to the last backup."""
    standby, notes = world.state.standby, world.claims.notes
    is_owed = standby.cut and (notes.horizon < standby.cut or notes.forgot_at < standby.arrivals[-1].index)
    return max(standby.cut, notes.horizon + 1) if is_owed and world.state.backup.is_in else 0


def _parents(world: World, table: str, rows: list[Claim]) -> set[tuple[str, str]]:
    if table == "ips":
        ports = {claim.row.port for claim in rows if claim.row.port}
        return {("ports", port) for port in ports} | {("vms", vm) for p in ports for vm in traces.owners(world, p)}
    return {("vms", claim.row.vm) for claim in rows} if table in ("ports", "attachments") else set()


def may_return(world: World, table: str, rows: list[Claim]) -> bool:
    """It belonged to something that the backup has and no host does, such as a shelved VM."""
    parents = _parents(world, table, rows) if world.state.stands_by else ()
    return any(world.backup.find(kind, (id,)) and not world.claims.current(kind, (id,)) for kind, id in parents)


def is_outlived(world: World, table: str, key: Key, rows: list[Claim]) -> bool:
    """If so, it needs no `release`. Whether it is in the air, or has a trace, is another question."""
    cut, ended = world.state.standby.cut, last_mention(rows)
    if world.state.backup.may_be_older:
        return False
    if world.state.backup.may_be_a_copy:
        cut = min(cut, world.state.backup.index)
    if ended >= cut or not all(claim.ending for claim in rows) or world.backup.find(table, key):
        return False
    if table == "ips" and unseen.kept_until(world, rows, []) >= cut:
        return False
    if table == "ports" and unseen.ties(world, rows):
        return False
    if not any(claim.role == "claim" and claim.ending and traces.is_in_doubt(claim.ending) for claim in rows):
        return True
    others = world.cover.reach(world.topology.subnet(key[0])) if table == "ips" else absences.anywhere(world, table)
    return all(traces.last_call(world, host) > ended for host in others.missing if host in world.topology.hosts)


def the_rest(world: World) -> list[effects.Effect]:
    """For the end of a sweep: what is kept beside the rows."""
    state, known = world.state, world.state.map
    if not state.standby.cut:
        return []
    old = [*known.former_subnets, *known.added_subnets]
    gone = [name for name in {*old, *known.former_gateways} if _is_gone(world, name)]
    settled = {name for name in old if _is_settled(world, name)}
    outdated = {name for name in settled if _is_restated(world, name)}
    restated = settled.intersection(known.backup_subnets).difference(outdated, known.reported_subnets)
    mended = [name for name, aside in state.standby.aside.items() if _is_mended(world, aside.seen)]
    return [
        effects.AgedOut([], sorted({*outdated, *gone}), sorted(gone), tuple(sorted(restated))),
        effects.TakenBack(mended),
    ]


def _is_mended(world: World, seen: int) -> bool:
    standby = world.state.standby
    return seen < standby.cut and bool(standby.samples) and standby.samples[-1].index > standby.cut


def _is_settled(world: World, subnet: str) -> bool:
    return not any(claim.ending for claim in world.claims.find("subnets", (subnet,)))


def _is_gone(world: World, subnet: str) -> bool:
    claims = world.claims
    if subnet in world.state.map.backup_subnets or claims.find("subnets", (subnet,)):
        return False
    is_listed = (world.backup.columns.hashes("ips", 0, world.backup.telling) == hash_text(subnet)).any()
    return not is_listed and bool((view(claims.status["ips"])[claims.addresses_in([subnet])] == FORGOTTEN).all())


def _is_restated(world: World, subnet: str) -> bool:
    """What an agent or the operator once said of a subnet outranks the backup. It must not outrank a newer one."""
    known = world.state.map
    old = [table[subnet] for table in (known.former_subnets, known.added_subnets) if subnet in table]
    if not (listed := known.backup_subnets.get(subnet)) or any(map(ranges.kept_back, old)):
        return False
    return ranges.pools(listed) is not None or all(ranges.pools(row) is None for row in old)


def is_spent(world: World, table: str, name: str, said: int) -> bool:
    """The word that something will not arrive. It has turned up after all, and may one day be shelved."""
    rows = world.claims.find(table, (name,)) if said < world.state.standby.cut else []
    return bool(rows) and all(not claim.ending or claim.ending.log_index > said for claim in rows)
