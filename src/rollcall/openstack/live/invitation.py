"""How a hand-back tells a gate to open, and learns that it has: by rows in neutron's table of its hash ring.

Both reach that table, and neutron reads no rows there but its own group's. An invitation lapses unless it is renewed,
so one in a dump, or of a command that has died, opens nothing. A release's own stamp is a row there too.
"""

from collections.abc import Collection
from typing import NamedTuple

from rollcall.backup.openstack.schema import DECOYS_HOST
from rollcall.database.mysql import sql
from rollcall.openstack.live.databases import among

_LASTS_S = 30
RING = "ovn_hash_ring"
ENTER = "REPLACE INTO ovn_hash_ring (node_uuid, group_name, hostname, created_at, updated_at) VALUES"
_HOST, _INVITING, _OPENED = map(sql.literal, (DECOYS_HOST, "invitation to gates", "came through a gate"))
OURS = f"hostname = {_HOST}"
DECOYS = f"{OURS} AND group_name = 'mechanism_driver'"
_IS_FRESH = f"updated_at BETWEEN UTC_TIMESTAMP() - INTERVAL {_LASTS_S} SECOND AND UTC_TIMESTAMP()"

INVITE = f"{ENTER} ('', {_INVITING}, {_HOST}, UTC_TIMESTAMP(), UTC_TIMESTAMP());"
INVITATIONS = f"ovn_hash_ring WHERE {OURS} AND group_name = {_INVITING} AND {_IS_FRESH}"
WITHDRAW = f"DELETE FROM ovn_hash_ring WHERE {OURS} AND group_name = {_INVITING};"
# A worker that came through a gate has a twin here, until the statuses that it missed are put right.
TWINS = f"ovn_hash_ring WHERE {OURS} AND group_name = {_OPENED}"
_STAMPED = sql.literal("stamp of a hand-back")


def stamping(name: str) -> str:
    """Returns the statement that leaves a release's stamp."""
    return f"{ENTER} ({sql.literal(name)}, {_STAMPED}, {_HOST}, UTC_TIMESTAMP(), UTC_TIMESTAMP());"


def unstamping(names: Collection[str]) -> str:
    """Returns the statement that removes these stamps, and any older ones."""
    return (
        f"DELETE old FROM {RING} old JOIN {RING} own ON old.created_at <= own.created_at"
        f" WHERE old.hostname = {_HOST} AND old.group_name = {_STAMPED} AND {among('own.node_uuid', names)};"
    )


class Member(NamedTuple):
    id: str
    group: str
    host: str
    created_at: str


def joining(members: Collection[Member]) -> list[str]:
    """Returns a transaction that puts these workers in the place of their host's earlier ones, and of the decoys."""
    quoted = [Member(*map(sql.literal, each)) for each in members]
    rows = (*quoted, *(each._replace(group=_OPENED, host=_HOST) for each in quoted))
    return [
        "BEGIN;",
        f"DELETE FROM ovn_hash_ring WHERE {DECOYS} OR hostname IN ({', '.join(each.host for each in quoted)});",
        f"{ENTER} {', '.join('(' + ', '.join(row) + ', UTC_TIMESTAMP())' for row in rows)};",
        "COMMIT;",
    ]
