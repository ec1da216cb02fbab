"""When a store leaves the first rules for the present ones."""

from rollcall_v04.v03.ledger import sessions
from rollcall_v04.v03.ledger.reported import JUDGED
from rollcall_v04.v03.ledger.state import RULES
from rollcall_v04.v03.ledger.world import World


def take_up_rules(world: World) -> None:
    """This has an entry of its own. Replicas differ on `state.upgraded`, which earlier versions' snapshots lack."""
    state = world.state
    if state.first_rules:
        world.catch_up()
        state.rules = RULES
        for source in state.sources.values():
            sessions.note_process(state, source)
        for table in JUDGED:  # Fewer things now end a migration.
            endings = world.claims.notes.endings[table].items()
            for claim in world.claims.at(table, [n for n, ending in endings if ending.why in ("migrated", "retired")]):
                world.claims.touch(table, claim.row)
