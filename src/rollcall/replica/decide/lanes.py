"""Which hosts of a release go together: the lane of each, and the next batch of a lane."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from rollcall.model.handback import EMPTY
from rollcall.model.signed import Signed
from rollcall.replica.facts import effects
from rollcall.replica.facts.handback import Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.machines import Machines
from rollcall.replica.rules.world import World

GROWTH, LARGEST = 4, 1024
UNPACED = 64  # Any control plane bears so many starts at once.
QUEUE_S = 120.0  # How much longer a batch's daemons may take to start, for being so many.
_FIRST_EMPTY = 16
# In a container, dnsmasq and keepalived may end with these. So only one network node's go at a time.
_SERVING = frozenset({"neutron-dhcp-agent", "neutron-l3-agent"})
_KINDS = ("server", "switch", "storage", "hypervisor")  # The daemons of each need those of the ones before.


def _kind(world: World, host: str) -> str:
    if handing_back.has_server(world, host):
        return "server"
    return known.kind if (known := world.topology.hosts.get(host)) and known.kind in _KINDS else _KINDS[-1]


def in_order(world: World, hosts: Iterable[str]) -> list[str]:
    return sorted(hosts, key=lambda host: (_KINDS.index(_kind(world, host)), host))


def lay(world: World, machines: Machines, hosts: Iterable[str]) -> dict[str, str]:
    """Returns the lane of each. A machine with several roles goes in that of the first."""
    found = {}
    for host in hosts:
        kind = min((_kind(world, each) for each in machines.sharing(host)), key=_KINDS.index)
        is_empty = kind == "hypervisor" and machines.affected(host) == {host} and _has_nothing(world, host)
        found[host] = EMPTY if is_empty else kind
    return found


def _has_nothing(world: World, host: str) -> bool:
    sources, tables = world.topology.sources.get(host, ()), ("vms", "ports", "volumes")
    return not any(len(world.claims.numbers_of(table, source)) for source in sources for table in tables)


def _size(release: Release, kind: str) -> int:
    """Returns how many machines may go now. A control plane that was slow with the last batch gets no larger one."""
    if not (last := release.sizes.get(kind, 0)):
        return _FIRST_EMPTY if kind == EMPTY else 1
    queued_s = starts.last_s - starts.quickest_s if (starts := release.starts.get(kind)) else 0
    return min(GROWTH * last, LARGEST, max(int(last * QUEUE_S / max(queued_s, 1)), UNPACED))


def batches_to_come(world: World, hosts: Iterable[str], laid: dict[str, str], release: Release | None) -> Counter[str]:
    """Returns how many batches these hosts would take of each kind, if the control plane went on as it has."""
    by_kind, found = defaultdict[str, list[str]](list), Counter[str]()
    for host in hosts:
        by_kind[laid.get(host) or _kind(world, host)].append(host)
    trial = replace(release, sizes={**release.sizes}) if release else Release(Signed(b"", b""), 0, [], 0)
    for kind, own in by_kind.items():
        names = (daemons_of(world, host) for host in own if kind in ("server", "switch"))
        serving = sum(not _SERVING.isdisjoint(each) for each in names)
        left = max(sum(bool(daemons_of(world, host)) for host in own), 1) if kind == "server" else len(own)
        while left > 0 or found[kind] < serving:
            trial.sizes[kind] = _size(trial, kind)
            left -= trial.sizes[kind]
            found[kind] += 1
    return found


def daemons_of(world: World, host: str) -> set[str]:
    """Returns its old daemons, whether they are held or run."""
    return handing_back.held(world, host).union(*(source.legacy for source in world.topology.sources.get(host, ())))


def next_batch(world: World, release: Release, machines: Machines, lane: str, ready: list[str]) -> effects.BatchBegan:
    """A machine with several roles has the turn of the first. neutron's servers that nothing holds are all at work."""
    kind, owed = lane or _kind(world, ready[0]), handing_back.owed(world)
    size, daemons, count, has_serving = _size(release, kind), dict[str, list[str]](), 0, False
    for host in ready:
        is_free = kind == "server" and not handing_back.held(world, host)
        if (count < size or is_free) and (lane or _kind(world, host) == kind) and host not in daemons:
            own = {each: owed.get(each, []) for each in machines.sharing(host)}
            serves = kind in ("server", "switch") and any(not _SERVING.isdisjoint(names) for names in own.values())
            if not (serves and has_serving):
                daemons, count, has_serving = daemons | own, count + (not is_free), has_serving or serves
    watched = {each for host in daemons for each in machines.affected(host)}
    return effects.BatchBegan(kind, daemons, tuple(sorted(watched)), count or 1, world.state.index, lane)
