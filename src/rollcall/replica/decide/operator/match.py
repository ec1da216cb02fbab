"""The operator's word on whether a VM or a port whose id is made up is one of the backup's."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.made_up import CARD, attribute, made_up_columns, reported_id
from rollcall.replica.decide.operator.common import Result, name_some
from rollcall.replica.facts import effects
from rollcall.replica.facts.backup.lookalikes import TABLES
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.verdicts import identity, lookalikes
from rollcall.replica.rules.world import World

_Word = tuple[str, str, str]  # A table, the id that the store has for a reported thing, and the backup's id or "".


def match(world: World, what: requests.Match, ruling: Ruling) -> Chore:
    backup = world.state.backup
    if not (backup.id and backup.is_in):
        raise Refused(
            "There is no whole backup to match anything with.", code="no-backup", next_step="See `rollcall status`."
        )
    ruling.names = [what.listed] if what.listed else []
    if what.reported or what.new:
        return _begin(world, [_one(world, what)] if what.reported else _all_as_new(world), Chore("match", []), ruling)
    return _begin(world, _all_that_are_clear(world, what.never_reused), Chore("match-all", []), ruling)


def _begin(world: World, words: list[_Word], chore: Chore, ruling: Ruling) -> Chore:
    said: list[tuple[str, str, str | None]] = []
    if sources := sorted({source for word in words for source in _spell(world, said, *word)}):
        said.sort(key=lambda word: word[2] is not None)  # No word of this decision is taken back.
        ruling.effects.append(effects.Matched(said, sources))
    chore.items = list(map(str, sources))
    chore.done = [*chore.done, *map(_in_words, words)]
    return chore


def _in_words(word: _Word) -> str:
    return f"{word[1]} is {word[2] or 'new'}"


def matched_all(world: World, chore: Chore, ruling: Ruling) -> Result | Chore:
    """Once its VM is known, a card may be like one of that VM's ports. Nothing is said twice, so that this ends."""
    clear, said = _all_that_are_clear(world) if chore.items and world.state.backup.is_in else [], set(chore.done)
    if words := [word for word in clear if _in_words(word) not in said]:
        return _begin(world, words, Chore("match-all", [], done=chore.done), ruling)
    return matched(world, chore, ruling)


def matched(world: World, chore: Chore, ruling: Ruling) -> Result:
    return f"Decided on {len(chore.done)} made-up ids: {name_some(chore.done)}", len(chore.done)


def _spell(world: World, said: list[tuple[str, str, str | None]], table: str, id: str, listed: str) -> set[int]:
    """Adds the word to `said`. Returns the sources whose rows it may rename."""
    rows = world.claims.find(table, (id,))
    said += ((TABLES[table], key, listed) for key in _made_up_ids(table, rows))
    if table == "vms" and listed:  # Its cards may have been taken for new along with it.
        cards = _made_up_ids("ports", world.claims.children_of("ports", id))
        said += (("port", key, None) for key in cards if world.state.backup.matches.get("port", {}).get(key) == "")
    # A word on a port is one on its card, which may have another id wherever else its VM is or was.
    vms = {claim.row.vm for claim in rows if claim.row.vm}
    kin = (claim for vm in vms for claim in (*world.claims.find("vms", (vm,)), *world.claims.children_of("ports", vm)))
    return {claim.source.id for claim in (*rows, *kin)}


def _made_up_ids(table: str, claims: list[Claim]) -> list[str]:
    """A card's outlasts an `interfaceid`."""
    rows = (claim.row for claim in claims if TABLES[table] in made_up_columns(claim.row))
    return [attribute(row, CARD) or reported_id(table, row, TABLES[table]) for row in rows]


def _one(world: World, what: requests.Match) -> _Word:
    for table, column in TABLES.items():
        (id,) = identity.locate(world, table, (what.reported,))
        if any(column in made_up_columns(claim.row) for claim in world.claims.find(table, (id,))):
            break
    else:
        message = f"No agent reports a VM or a port under the made-up id {what.reported}."
        raise Refused(message, code="not-made-up", next_step="See `rollcall queue`.")
    if what.new:
        return table, id, ""
    if not world.backup.find(table, (what.listed,)):
        raise Refused(f"The backup has no {column} {what.listed}.", code="not-in-backup")
    if id != what.listed and world.claims.current(table, (what.listed,)):
        message = f"Another {column} is reported as {what.listed} already."
        raise Refused(message, code="already-reported", next_step="If that is wrong, match it first, or give it --new.")
    return table, id, what.listed


def _all_that_are_clear(world: World, never_reused: bool = False) -> list[_Word]:
    clear = lookalikes.one_to_one(identity.open_pairs(world), never_reused)
    return [(pair.table, pair.reported, pair.listed) for pair in clear]


def _all_as_new(world: World) -> list[_Word]:
    pairs = identity.open_pairs(world)
    found = {(pair.table, pair.reported) for pair in pairs}
    if not all(pair.shared for pair in pairs):
        found.update(("vms", vm) for vm in world.lookalikes.unjoined_vms())
    # A new VM's cards are new too, although they may have the MACs of the VM that it was taken for.
    vms = [id for table, id in found if table == "vms"]
    found.update(("ports", claim.row.port) for vm in vms for claim in world.claims.children_of("ports", vm))
    return [(table, id, "") for table, id in sorted(found)]
