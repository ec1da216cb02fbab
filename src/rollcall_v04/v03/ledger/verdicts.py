"""The state of one resource: its claims, joined at the moment of reading with who is reachable and covered."""

from typing import NamedTuple

from rollcall_v04.v03.ledger.cover import IN_LOBBY, Windows, join
from rollcall_v04.v03.ledger.reported import Claim
from rollcall_v04.v03.ledger.state import Source
from rollcall_v04.v03.ledger.topology import Subnet
from rollcall_v04.v03.ledger.troubles import Trouble
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.tables import COLUMNS, KINDS, Key, Row, unpack_attributes
from rollcall_v04.v03.model.views import State

HOLDERS = {"vms": ("hypervisor",), "ports": ("hypervisor", "switch"), "volumes": ("storage",)}
HOST_COLUMN = {table: columns.index("host") for table, columns in COLUMNS.items() if "host" in columns}


class Verdict(NamedTuple):
    state: State
    reason: str
    because: str
    shown: list[Claim]  # The reports to show: one for each holder. Empty if no agent ever reported it.
    backup: list[Row]
    waiting_for: tuple[str, ...] = ()

    @property
    def row(self) -> Row | None:
        return self.shown[0].row if self.shown else self.backup[0] if self.backup else None


def trouble(world: World, table: str, key: Key) -> Trouble | None:
    found = world.troubles.found[table].get(key)
    if found and found.reason == "half-moving":
        return found._replace(reason="moving") if halves_count(world) else None
    return found


def halves_count(world: World) -> bool:
    """Whether a lone side of a migration may have its other side on a host that has not answered."""
    return not (world.state.counting and world.cover.anywhere("hypervisor").covered())


def judge(world: World, table: str, key: Key) -> Verdict:
    """For a VM, port, address, volume or attachment."""
    rows, backup = world.claims.find(table, key), world.backup.find(table, key)
    claims = [claim for claim in rows if not claim.ending and claim.role == "claim"]
    shown = _holders(world, table, claims) or _last_seen(rows)
    silent = tuple(claim.source.host for claim in claims if not claim.source.reachable)
    if any(len(world.topology.sources[claim.source.host]) > 1 for claim in claims):
        return Verdict("unknown", "conflict", "two machines report under its host's identity", shown, backup)
    if found := trouble(world, table, key):
        if found.reason == "moving":
            return Verdict("unknown", "moving", _stems("a migration is under way", table, key, found), shown, backup)
        if not silent or len(silent) < len(claims) - 1:
            return Verdict("unknown", "conflict", _stems("reports disagree", table, key, found), shown, backup)
    if silent:
        return Verdict("unknown", "unreachable", "a host that reported it does not answer", shown, backup, silent)
    if claims:
        return Verdict("live", "", "reachable agents report it, and all reports agree", shown, backup)
    if not world.state.counting:
        return Verdict("unknown", "unconfirmed", "no agent reports it, and " + why_not_counting(world), shown, backup)
    if table == "ips":
        return _unclaimed_address(world, key, rows, shown, backup)
    return _unclaimed(world, table, key, rows, shown, backup)


def why_not_counting(world: World) -> str:
    state = world.state
    if state.rolled_back:
        return f"this store was rolled back: {state.rolled_back} remembers a later history"
    if not state.ordered:
        return "no rebuild has been ordered"
    return "the backup is not all in yet" if state.signed else "the rebuild only observes, which proves nothing"


def _stems(text: str, table: str, key: Key, found: Trouble) -> str:
    return text if found.root == (table, key) else f"{text} for {found.root[0][:-1]} {' '.join(found.root[1])}"


def _holders(world: World, table: str, claims: list[Claim]) -> list[Claim]:
    """The newest claim, preferring a reachable host's; for a shared address, one for each port."""
    if len(claims) < 2:
        return claims
    logged = {claim.number: world.claims.provenance(table, claim).log_index for claim in claims}
    ranked = sorted(claims, key=lambda c: (c.source.reachable, logged[c.number], c.number), reverse=True)
    if table != "ips" or any(claim.row[4] != "true" for claim in claims):
        return ranked[:1]
    return list({claim.row[2]: claim for claim in reversed(ranked)}.values())


def _last_seen(rows: list[Claim]) -> list[Claim]:
    """A current binding, else the row that ended last."""
    return sorted(rows, key=lambda claim: (1, 0) if not claim.ending else (0, claim.ending.log_index))[-1:]


def last_mention(rows: list[Claim]) -> int:
    return max((claim.ending.log_index for claim in rows if claim.ending), default=0)


def _unconfirmed(windows: Windows, shown: list[Claim], backup: list[Row]) -> Verdict:
    because = "someone who could hold it has not answered" if windows.missing else "a roll call is under way"
    return Verdict("unknown", "unconfirmed", f"no agent reports it, but {because}", shown, backup, windows.missing)


def _unclaimed(world: World, table: str, key: Key, rows: list[Claim], shown: list[Claim], backup: list[Row]) -> Verdict:
    listed = [] if rows else [row[HOST_COLUMN[table]] for row in backup]
    windows = _clients(world, key[0]) if table == "attachments" else world.cover.anywhere(*HOLDERS[table])
    if not windows.covered(last_mention(rows)):
        return _unconfirmed(windows, shown, backup)
    if windows.unfenced and table != "volumes":  # nova undefines a domain for a moment when it reboots it.
        because = "no agent reports it, but an old management daemon may be about to put it back"
        return Verdict("unknown", "unconfirmed", because, shown, backup, windows.unfenced)
    if off := tuple(host for host in listed if host in windows.attested):
        return Verdict("unknown", "unconfirmed", "the backup puts it on a host attested as off", shown, backup, off)
    return Verdict("absent", "", "everyone who could hold it has answered a roll call without it", shown, backup)


def shows_open_clients_only(volume: Row) -> bool:
    return unpack_attributes(volume[-1]).get("exports") == "open-only"


def _clients(world: World, volume: str) -> Windows:
    """A volume is exported before it is attached, so only its clients can have it, if its node knows them all."""
    served = world.claims.current("volumes", (volume,))
    storage = world.cover.hosts(claim.source.host for claim in served) if served else world.cover.anywhere("storage")
    if not storage.whole() or any(shows_open_clients_only(claim.row) for claim in served):
        return world.cover.anywhere("hypervisor")
    exports = world.claims.find("exports", (volume,))
    clients = [claim.row[2] for claim in exports if not claim.ending and claim.row[2] in world.topology.hosts]
    # A former client may have passed it to a present one after that one last answered.
    return join((storage, world.cover.hosts(clients), Windows(baseline=last_mention(exports))))


def trusted_registrar(world: World, subnet: Subnet) -> Source | None:
    """The registrar, if it answers and nothing suggests that addresses are used without it."""
    source = world.topology.agent(subnet.registrar)
    doubted = subnet.name in world.state.untrusted_registrars or subnet.name in world.troubles.unbound
    if not source or not source.covered or doubted or not world.topology.binds(source.id, subnet.name):
        return None
    return None if not world.state.warm and warming(world, subnet) else source


def warming(world: World, subnet: Subnet) -> tuple[str, ...]:
    """Agents that could still show the subnet's reach or registrar to be wrong, and are about to answer."""
    if world.state.warm:
        return ()
    witnesses = world.cover.kinds("switch", "storage").fresh
    if world.state.lobby:  # Any of those reports may put its host in the reach.
        return witnesses or (IN_LOBBY,)
    reach = world.cover.racks(("", *subnet.racks)) if subnet.racks else world.cover.kinds("", *KINDS)
    return reach.fresh + witnesses


def is_held(world: World, key: Key, rows: list[Claim], backup: list[Row]) -> bool:
    """Whether a record of the address stands, or something once had it and no operator has released it since."""
    state = world.state
    own = state.released.get((key[0], key[1]), 0)
    released = max(own, state.released_subnets.get(key[0], 0))
    if any(not claim.ending or claim.ending.log_index > released for claim in rows):
        return True
    if (vanished := _last_vanished(rows)) > max(own, state.released_rounds.get(key[0], 0)):
        return True  # It was not yet known to be gone when its subnet was released.
    doubted = vanished > own and outlived_binding(world, rows)
    if doubted and not world.cover.reach(world.topology.subnet(key[0])).covered(vanished):
        return True  # That release may have rested on the registrar's word.
    return bool(backup) and state.backup_index > released


def _last_vanished(rows: list[Claim]) -> int:
    """When a claim last ended in a way that may have been a move."""
    ended = (claim.ending for claim in rows if claim.ending and claim.role == "claim")
    return max((ending.log_index for ending in ended if ending.why not in ("deleted", "changed")), default=0)


def outlived_binding(world: World, rows: list[Claim]) -> bool:
    """Whether an address was in use a roll call after its registrar let it go, and then left other than by deletion.
    It may have moved, and the registrar would not know."""
    bindings = [claim for claim in rows if claim.role == "binding"]
    if world.state.first_rules or not bindings or not all(binding.ending for binding in bindings):
        return False
    left = [claim.ending for claim in rows if claim.ending and claim.role == "claim" and claim.ending.why != "changed"]
    last = max(left, key=lambda ending: (ending.log_index, ending.why != "deleted", ending.after), default=None)
    return last is not None and last.why != "deleted" and last.after > last_mention(bindings)


def _unclaimed_address(world: World, key: Key, rows: list[Claim], shown: list[Claim], backup: list[Row]) -> Verdict:
    subnet = world.topology.subnet(key[0])
    bound = any(claim.row[2] for claim in rows if not claim.ending)
    held = is_held(world, key, rows, backup)
    spoken_for = not bound and not outlived_binding(world, rows)
    registrar = trusted_registrar(world, subnet) if subnet and spoken_for else None
    vanished = _last_vanished(rows)
    # It may have been unbound while in use, and have moved. Those who can answer must have been asked since.
    asked = not vanished or world.state.first_rules or world.cover.reach(subnet).round > vanished
    if registrar and registrar.round > vanished and asked:
        because = "its registrar has not bound it to a port"
    else:
        windows = world.cover.reach(subnet)
        if not windows.covered(vanished if held else last_mention(rows)):
            return _unconfirmed(windows, shown, backup)
        because = "everyone in its subnet's reach has answered a roll call without it"
    if held:
        return Verdict("reserved", "", f"{because}, but it has been in use and is not released", shown, backup)
    return Verdict("absent", "", because, shown, backup)
