"""Which of cinder's backends is which of the pools that agents read.

A dump names a backend's pool only in the connections of its attached RBD volumes. Any other is told from where its
volumes are found. Some may have been retyped since, and those make a backend that nobody reads look as if it were in
their new pool.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.work import is_derived

Pool = tuple[str, str]  # The agent, and the folder or Ceph's pool.
_CONNECTED_POOL = re.compile(r'"name": ?"([^"]+)/[^"/]+"')
_WITHOUT_IMAGE = ("error", "creating")  # A volume in these states may never have had one.


class Backends:
    def __init__(self, volumes: Iterable[tuple[schema.Volume, Fact]], records: Iterable[schema.Attachment]) -> None:
        connected = dict(_connected_pools(records))
        sizes = Counter[str]()
        found: dict[str, Counter[Pool]] = defaultdict(Counter)
        named: dict[str, set[str]] = defaultdict(set)
        for row, fact in volumes:
            sizes[row.host] += fact.live or row.status not in _WITHOUT_IMAGE
            if fact.live:
                found[row.host][_pool(fact)] += 1
            if row.id in connected:
                named[row.host].add(connected[row.id])
        del sizes[""]  # Those were never scheduled.
        homes = {host: pool for host, pools in found.items() if (pool := _home(pools, named[host]))}
        names = defaultdict(set)  # Several hosts may serve one backend, each with its own prefix.
        for host, pool in homes.items():
            names[pool].add(host.partition("#")[0].partition("@")[2])
        alone = {host for host, pool in homes.items() if len(names[pool]) == 1}
        self._homes = {h: pool for h, pool in homes.items() if h in alone or named[h] or 2 * found[h][pool] > sizes[h]}
        self.unread = sorted(sizes.keys() - alone)  # Or not proven read.

    def of(self, volume: Fact) -> set[str]:
        return {host for host, pool in self._homes.items() if pool == _pool(volume)}

    def has_another_pool(self, backend: str, volume: Fact) -> bool:
        return volume.live and backend in self._homes and self._homes[backend][1] != _pool(volume)[1]

    def is_misplaced(self, row: schema.Volume, fact: Fact) -> bool:
        """Whether cinder may look for it in a pool that lacks it."""
        return fact.live and self._homes.get(row.host) != _pool(fact)


def _connected_pools(records: Iterable[schema.Attachment]) -> Iterator[tuple[str, str]]:
    """By volume. A record that a repair wrote tells where the volume was found, and nothing of its backend."""
    for record in records:
        named = _CONNECTED_POOL.search(record.connection_info)
        if named and record.attach_status == "attached" and not is_derived(record.id):
            yield record.volume_id, named[1]


def _home(found: Counter[Pool], named: set[str]) -> Pool | None:
    """Where no name tells which of several pools it is, numbers do not either: most volumes may have moved."""
    if named:
        found = Counter({pool: count for pool, count in found.items() if pool[1] in named})
    elif len({name for _, name in found}) > 1:
        return None
    return next((pool for pool, count in found.items() if 2 * count > found.total()), None)


def _pool(fact: Fact) -> Pool:
    return fact["host"], fact.location.rpartition("/")[0]
