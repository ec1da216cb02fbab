"""The operator's list of all hosts. It is checked in slices, and only then taken in, also in slices.

Until the last of them the list is not confirmed, or is the one that was confirmed before with some more rows.
"""

import msgspec
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.model.rows import HostRow
from rollcall.model.tables import make_row
from rollcall.replica.decide.operator import order
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.world import World

HOSTS_PER_PIECE = 1000
_decode = msgspec.json.Decoder(list[dict[str, str]]).decode


def confirm_roster(world: World, what: requests.Roster, secret: bytes) -> Chore:
    if what.order:
        order.check(world, what.order)
    _refuse_two_places(what.hosts)
    pieces = (what.hosts[first : first + HOSTS_PER_PIECE] for first in range(0, len(what.hosts), HOSTS_PER_PIECE))
    items = [msgspec.json.encode(piece).decode() for piece in pieces]
    return Chore("check-roster", items, order=what.order, secret=secret, observed=what.observed)


def _refuse_two_places(hosts: list[dict[str, str]]) -> None:
    """A roster proves a host's place, so neither row can be taken."""
    places: dict[str, tuple[str, str]] = {}
    for fields in hosts:
        host, place = fields.get("host", ""), (fields.get("kind", ""), fields.get("rack", ""))
        if places.setdefault(host, place) != place:
            message = f"The roster lists {host} twice, with different racks or kinds."
            raise BadInput(message, next_step="Keep the row that is true now, and run the command again.")


def _rows(hosts: list[dict[str, str]]) -> list[HostRow]:
    return [HostRow._make(make_row("hosts", fields)) for fields in hosts]


def check_some(world: World, pieces: list[str], ruling: Ruling) -> list[str]:
    """Returns those that are bad."""
    return [piece for piece in pieces if not _is_good(piece)]


def _is_good(piece: str) -> bool:
    try:
        _rows(_decode(piece))
    except BadInput:
        return False
    return True


def checked(world: World, chore: Chore, ruling: Ruling) -> Chore:
    for bad in chore.done:
        _rows(_decode(bad))
    if chore.order:
        order.check(world, chore.order)
    return replace(chore, kind="observed-roster" if chore.observed else "roster", next=0, done=[])


def take_some(world: World, pieces: list[str], ruling: Ruling, observed: bool = False) -> list[str]:
    """Observed rows count as a backup's do: the hosts are expected, but their places and the list are unproven."""
    rows = [row for piece in pieces for row in _rows(_decode(piece))]
    ruling.effects.append(effects.Listed(rows, observed))
    return [row.host for row in rows if observed]


def _is_only_observed(world: World, name: str) -> bool:
    known, topology = world.state.map, world.topology
    lists = known.roster_hosts, known.backup_hosts, known.backup_holders, known.named_hosts, topology.sources
    return name in topology.hosts and not any(name in each for each in lists)


def confirmed(world: World, chore: Chore, ruling: Ruling) -> Result:
    """One that comes with an order does not speak for the store's backup, which that order or the next may drop.

    The order comes last, or the store could call a scope complete without waiting for the roster's hosts.
    """
    hosts, known = world.topology.hosts, world.state.map
    unobserved, kept = [], []
    if chore.order:
        order.check(world, chore.order)
        unobserved = sorted(known.observed_hosts.keys() - chore.done)
    else:
        only_observed = known.observed_hosts.keys() - known.roster_hosts.keys()
        kept = [host.name for host in hosts.values() if host.known_from == "backup" or host.name in only_observed]
    ruling.effects.append(effects.RosterEnded(not chore.observed, unobserved, kept))
    count = len(hosts) - sum(_is_only_observed(world, name) for name in unobserved)
    summary = f"Expecting {count} hosts, unconfirmed" if chore.observed else f"Confirmed the list of {count} hosts"
    return f"{summary}. {order.begin(world, chore.order, chore.secret, ruling)[0]}" if chore.order else summary, count
