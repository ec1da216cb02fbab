"""The operator's list of all hosts. A long one is checked in slices, and only then taken in, also in slices.

Until the last of them the list is not confirmed, or is the one that was confirmed before with some more rows.
"""

import msgspec

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.model.rows import HostRow
from rollcall.model.tables import make_row
from rollcall.replica.decide.operator import order
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.world import World

HOSTS_PER_PIECE = 1000
_decode = msgspec.json.Decoder(list[dict[str, str]]).decode


def confirm_roster(world: World, what: requests.Roster) -> Result | Chore:
    if what.order:
        order.check(world, what.order)
    _refuse_two_places(what.hosts)
    chore = Chore("check-roster", [], order=what.order, observed=what.observed)
    if len(what.hosts) > HOSTS_PER_PIECE:
        pieces = (what.hosts[first : first + HOSTS_PER_PIECE] for first in range(0, len(what.hosts), HOSTS_PER_PIECE))
        chore.items = [msgspec.json.encode(piece).decode() for piece in pieces]
        return chore
    if what.observed:
        chore.done = _observe(world, _rows(what.hosts))
    else:
        _take(world, _rows(what.hosts))
    return confirmed(world, chore)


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


def _take(world: World, rows: list[HostRow]) -> None:
    """A host that was retired is waited for again."""
    state = world.state
    for row in rows:
        if state.map.retired.pop(row.host, None):
            state.fleet.changed_index = state.index
        state.map.roster_hosts[row.host] = row
        state.map.pulled_before_roster[row.host] = world.topology.pulled_from(row.host)
        world.topology.locate(row.host)


def _observe(world: World, rows: list[HostRow]) -> list[str]:
    """They count as a backup's rows do: the hosts are expected, but neither their places nor the list are proven."""
    for row in rows:
        world.state.map.observed_hosts[row.host] = row
        world.topology.locate(row.host)
    return [row.host for row in rows]


def observe_some(world: World, pieces: list[str]) -> list[str]:
    return [name for piece in pieces for name in _observe(world, _rows(_decode(piece)))]


def _forget_observed(world: World, but: list[str]) -> None:
    known, kept = world.state.map, set(but)
    for name in [name for name in known.observed_hosts if name not in kept]:
        del known.observed_hosts[name]
        if not ((row := known.roster_hosts.get(name)) and row.rack):
            world.topology.locate(name)


def check_some(world: World, pieces: list[str]) -> list[str]:
    """Returns those that are bad."""
    return [piece for piece in pieces if not _is_good(piece)]


def _is_good(piece: str) -> bool:
    try:
        _rows(_decode(piece))
    except BadInput:
        return False
    return True


def checked(world: World, chore: Chore) -> Chore:
    for bad in chore.done:
        _rows(_decode(bad))
    if chore.order:
        order.check(world, chore.order)
    return Chore(
        "observed-roster" if chore.observed else "roster", chore.items, order=chore.order, observed=chore.observed
    )


def take_some(world: World, pieces: list[str]) -> list[str]:
    for piece in pieces:
        _take(world, _rows(_decode(piece)))
    return []


def confirmed(world: World, chore: Chore | None = None) -> Result:
    """One that comes with an order does not speak for the store's backup, which that order or the next may drop.

    The order comes last, or the store could call a scope complete without waiting for the roster's hosts.
    """
    hosts, ordered = world.topology.hosts, chore.order if chore else None
    if ordered:
        order.check(world, ordered)
    if chore and ordered:
        _forget_observed(world, but=chore.done)
    if not ordered:
        only_observed = world.state.map.observed_hosts.keys() - world.state.map.roster_hosts.keys()
        for name in [host.name for host in hosts.values() if host.known_from == "backup" or host.name in only_observed]:
            world.topology.witness(name)  # It is on the confirmed list now, even if the list that named it is replaced.
    count, observed = len(hosts), bool(chore and chore.observed)
    world.state.operator.roster |= not observed
    summary = f"Expecting {count} hosts, unconfirmed" if observed else f"Confirmed the list of {count} hosts"
    return f"{summary}. {order.begin(world, ordered)[0]}" if ordered else summary, count
