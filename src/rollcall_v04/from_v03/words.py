"""What today's rules note when an operator decides, worked out for decisions that a released version took."""

import re
from contextlib import suppress

from rollcall_v04.ledger.decisions import roster
from rollcall_v04.ledger.rows import HostRow
from rollcall_v04.ledger.state import Proof, Release
from rollcall_v04.ledger.world import World
from rollcall_v04.model.errors import BadInput
from rollcall_v04.model.signed import canonical_serial
from rollcall_v04.v03.ledger.world import World as OldWorld

_WORDS = "Attested as off", "Readmitted"
_HOSTS = re.compile(r"(?:Attested as off and isolated:|Readmitted) (.*?)( and [0-9]+ more)?")


def releases(old: OldWorld) -> dict[str, Release]:
    """The old rules took an attested host for empty, so a release beside one proves nothing about what it may hold.

    Only the audit log tells when hosts were attested, and only by its wording, which no release has changed."""
    state = old.state
    attests, readmits = ([each.index for each in state.decisions if each.what.startswith(w)] for w in _WORDS)
    first = min(attests, default=0)
    last = state.index if state.attested else max(readmits, default=0)
    answered = _answered_by_rack(old)
    return {
        subnet: Release(index, Proof() if first < index <= last else _proof(old, subnet, answered))
        for subnet, index in state.released_subnets.items()
    }


def _answered_by_rack(old: OldWorld) -> dict[str, int]:
    """The last call that all its hosts have answered."""
    answered: dict[str, int] = {}
    for name, host in old.topology.hosts.items():
        own = max((source.round for source in old.topology.sources.get(name, ())), default=0)
        answered[host.rack] = min(own, answered.get(host.rack, own))
    return answered


def _proof(old: OldWorld, name: str, answered: dict[str, int]) -> Proof:
    """With a registrar, the old rules also released beside a silent host, and noted only the others' answers."""
    subnet, noted = old.topology.subnet(name), old.state.released_rounds.get(name, 0)
    racks = (*subnet.racks, "") if subnet and subnet.racks else answered
    everyone = min((answered.get(rack, noted) for rack in racks), default=noted)
    return Proof(noted, old.state.released_subnets[name]) if everyone >= noted else Proof(everyone, everyone)


def once_attested(old: OldWorld) -> list[str]:
    """The audit log names 50 hosts at most. If it left out some that were readmitted, any unheard one may be such."""
    hosts = set(old.state.attested)
    for found in filter(None, (_HOSTS.fullmatch(each.what) for each in old.state.decisions)):
        hosts.update(found[1].split(", "))
        if found[2] and found[0].startswith("Readmitted"):
            hosts |= old.topology.hosts.keys() - {each.host for each in old.state.sources.values() if each.counted}
    return sorted(hosts)


def revoked(old: OldWorld) -> list[str]:
    """The old rules took any text for a serial, and dropped leading zeros, even that of `0x`."""
    serials = set()
    for text in old.state.revoked:
        with suppress(BadInput):
            serials.add(canonical_serial(text.removeprefix("x")))
    return sorted(serials)


def derive(world: World) -> None:
    """Call once every row is added."""
    if world.state.roster:
        roster.confirmed(world)
    _note_uncabled(world)


def _note_uncabled(world: World) -> None:
    """A retired hypervisor that had no cable still shows that its rack's list of cables misses hosts."""
    topology, known = world.topology, world.state.map
    reporters = {source.host for source in world.state.sources.values() if source.last_report}
    for name in (name for name in known.retired if not known.named_hosts.get(name)):
        told = [HostRow._make(claim.row) for claim in world.claims.find("hosts", (name,))]
        rows = [row for row in (*told[-1:], known.roster_hosts.get(name), known.backup_hosts.get(name)) if row]
        if next((row.kind for row in rows if row.kind), "hypervisor") != "hypervisor":
            continue
        racks = [row.rack for row in rows if row.rack][:1]
        if name in reporters and not rows:  # History has dropped its row, so it may have stood in any.
            racks = list(filter(None, topology.racks))
        for rack in (rack for rack in racks if rack not in known.retired_racks):
            others = (topology.hosts[other] for other in topology.racks.get(rack, ()))
            partial = name in reporters and any(other.kind == "switch" and other.reported for other in others)
            known.retired_uncabled[rack] = known.retired_uncabled.get(rack, False) or partial
