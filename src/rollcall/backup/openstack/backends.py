"""Which of cinder's backends is which of the pools that agents read.

No dump names a backend's pool, so it is told from where its volumes are found. Some may have been retyped since, and
those make a backend that nobody reads look as if it were in their new pool.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.evidence import Fact

Pool = tuple[str, str]  # The agent, and the folder or Ceph's pool.


class Backends:
    def __init__(self, volumes: Iterable[tuple[schema.Volume, Fact]]) -> None:
        sizes = Counter[str]()
        found: dict[str, Counter[Pool]] = defaultdict(Counter)
        for row, fact in volumes:
            sizes[row.host] += 1
            if fact.live:
                found[row.host][_pool(fact)] += 1
        del sizes[""]  # Those were never scheduled.
        homes = {host: pool for host, pools in found.items() for pool in pools if 2 * pools[pool] > pools.total()}
        names = defaultdict(set)  # Several hosts may serve one backend, each with its own prefix.
        for host, pool in homes.items():
            names[pool].add(host.partition("#")[0].partition("@")[2])
        alone = {host for host, pool in homes.items() if len(names[pool]) == 1}
        self._homes = {h: pool for h, pool in homes.items() if h in alone or 2 * found[h][pool] > sizes[h]}
        self.unread = sorted(sizes.keys() - alone)  # Or not proven read.

    def of(self, volume: Fact) -> set[str]:
        return {host for host, pool in self._homes.items() if pool == _pool(volume)}

    def is_misplaced(self, row: schema.Volume, fact: Fact) -> bool:
        """Whether cinder may look for it in a pool that lacks it."""
        return fact.live and self._homes.get(row.host) != _pool(fact)


def _pool(fact: Fact) -> Pool:
    return fact["host"], fact.location.rpartition("/")[0]
