"""The database that neutron has while the gate is shut: its tables with no rows, on a scratch server.

A worker handles a row of OVN's only if the hash ring gives it that row. Here each is entered under its id spelt
backwards, so it handles none, and decides nothing from these tables.
"""

import uuid
from collections.abc import Collection

from rollcall.database.mysql.scratch import Scratch
from rollcall.openstack.live.invitation import Member

NAME = "neutron"
_NEUTRONS_NAMESPACE = uuid.UUID("551ea055-1982-4295-8bc7-207a0d3c9231")  # Of the ids in its ring.
_HIDDEN = "hidden_by_rollcalls_gate"
# With no keys, so that a worker which uwsgi starts again can enter again.
_PARK = """CREATE TABLE keyless AS SELECT * FROM ovn_hash_ring;
DROP TABLE ovn_hash_ring;
RENAME TABLE keyless TO ovn_hash_ring;
CREATE TRIGGER park BEFORE INSERT ON ovn_hash_ring FOR EACH ROW
SET NEW.node_uuid = REVERSE(NEW.node_uuid), NEW.updated_at = '2200-01-01';
"""


class StandIn:
    def __init__(self, server: Scratch) -> None:
        self.socket, self.is_ring_hidden, self._server = server.folder / "socket", False, server
        self._members: set[Member] = set()  # The workers as they asked to be entered, when the ring was last hidden.
        server.execute([f"CREATE DATABASE {NAME};"], "making neutron's stand-in")

    def park(self) -> None:
        self._server.execute([f"USE {NAME};\n", _PARK], "parking neutron's workers")

    def members(self, ended: Collection[int]) -> set[Member]:
        """Returns the ring's members, less the workers that had these process ids.

        Before 2026.2 a member's id comes from the worker's number, and so passes to the one that replaces it."""
        return {
            each
            for each in self._members
            if all(each.id != uuid.uuid5(_NEUTRONS_NAMESPACE, f"{each.group}{each.host}{pid}").hex for pid in ended)
        }

    def hide_ring(self, is_hidden: bool) -> None:
        """A worker keeps its copy of the ring for a minute. If it then cannot read one, it tries at each change."""
        old, new = ("ovn_hash_ring", _HIDDEN) if is_hidden else (_HIDDEN, "ovn_hash_ring")
        self._server.execute([f"USE {NAME};\n", f"RENAME TABLE {old} TO {new};"], "hiding the ring")
        if is_hidden:
            columns = "REVERSE(node_uuid)", "group_name", "hostname", "CAST(created_at AS CHAR)"
            self._members = {Member(*row) for row in self._server.select(columns, _HIDDEN, NAME)}
        self.is_ring_hidden = is_hidden
