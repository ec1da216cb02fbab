"""What the reports of one resource disagree on. One side of a conflict must not pass for the facts."""

from rollcall.model.made_up import has_true_port
from rollcall.model.tables import Row, row_fields, row_key
from rollcall.replica.rules.world import World


def disputed(world: World, table: str, row: Row) -> list[str]:
    """The fields of this row for which another host's last report has something else, whether or not it answers."""
    claims = world.claims.current(table, world.claims.names.own(table, row_key(table, row)))
    if all(claim.row == row for claim in claims):
        return []
    fields = row_fields(table, row)
    sides = [row_fields(table, claim.row) for claim in claims if claim.role == "claim"]
    if table == "ips" and any(has_true_port(claim.row) for claim in claims if claim.role == "claim"):
        sides += [fields | {"port": claim.row.port} for claim in claims if claim.role == "binding" and claim.row.port]
    return [name for name, value in fields.items() if any(side.get(name) != value for side in sides)]
