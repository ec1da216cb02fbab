"""When a store leaves the first rules for the present ones."""

from rollcall.core.ledger.reported import JUDGED
from rollcall.core.ledger.state import RULES
from rollcall.core.ledger.world import World


def note_upgraded(world: World, replica: int, replicas: int) -> None:
    state = world.state
    state.upgraded.add(replica)
    if state.first_rules and len(state.upgraded) >= replicas:
        world.catch_up()
        state.rules = RULES
        for table in JUDGED:  # Fewer things now end a migration.
            endings = world.claims.notes.endings[table].items()
            for claim in world.claims.at(table, [n for n, ending in endings if ending.why in ("migrated", "retired")]):
                world.claims.touch(table, claim.row)
