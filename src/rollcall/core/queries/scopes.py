"""Scopes: where provisioning works (open), and where everyone has answered and nothing is unknown (complete)."""

from collections.abc import Iterator

from rollcall.core.ledger import proofs, verdicts
from rollcall.core.ledger.cover import Windows, join
from rollcall.core.ledger.state import Source
from rollcall.core.ledger.topology import Subnet
from rollcall.core.ledger.troubles import Name, Trouble
from rollcall.core.ledger.world import World
from rollcall.model.tables import KINDS
from rollcall.model.views import ScopeView


def troubles(world: World) -> Iterator[tuple[Name, Trouble]]:
    halves = verdicts.halves_count(world)
    for table, found in world.troubles.found.items():
        for key, trouble in found.items():
            if halves or trouble.reason != "half-moving":
                yield (table, key), trouble


def tainted_by(world: World, name: Name, trouble: Trouble) -> list[str]:
    """The scopes that hold this resource."""
    table, key = name
    hosts = [world.state.sources[source].host for source in trouble.sources]
    scopes = [f"rack:{world.topology.hosts[host].rack}" for host in hosts]
    if table == "ips":
        scopes.append(f"subnet:{key[0]}")
    return scopes + [f"storage:{host}" for host in hosts if table == "volumes"]


class Scopes:
    """Valid until the next entry is applied."""

    def __init__(self, world: World, names: int = 10) -> None:
        self._world, self._names = world, names
        state = world.state
        self._closed = verdicts.why_not_counting(world) if proofs.open_for_business(world) else ""
        if state.lobby and not (self._closed or state.warm or state.sealed):  # No other subnet has a proof yet.
            self._closed = "the agents' reports are still being merged"
        self._tainted: set[str] | None = None
        self._open_racks: dict[str, bool] = {}

    def all(self) -> list[ScopeView]:
        return [self.get(name) for name in self.names()]

    def names(self) -> list[str]:
        topology = self._world.topology
        names = [f"rack:{rack}" for rack in sorted({*topology.racks, *topology.empty_racks()}) if rack]
        names += [f"subnet:{name}" for name in topology.subnet_names()]
        names += sorted(f"storage:{name}" for name, host in topology.hosts.items() if host.kind == "storage")
        return ["cloud", *names]

    def get(self, scope: str) -> ScopeView:
        kind, _, name = scope.partition(":")
        topology = self._world.topology
        if self._closed:
            return ScopeView(scope=scope, state="blocked", because=self._closed)
        if scope == "cloud":
            return self._cloud()
        if kind == "rack" and name in topology.racks:
            return self._rack(scope, name)
        if kind == "subnet" and (subnet := topology.subnet(name)):
            return self._subnet(scope, subnet)
        if kind == "storage" and name in topology.hosts and topology.hosts[name].kind == "storage":
            return self._view(scope, self._world.cover.host(name), "" if self._ready(name) else "it takes no commands")
        return ScopeView(scope=scope, state="blocked", because="no agent or record is known for it")

    def _is_tainted(self, scope: str) -> bool:
        if self._tainted is None:
            world = self._world
            self._tainted = {scope for found in troubles(world) for scope in tainted_by(world, *found)}
        return scope in self._tainted

    def _view(self, scope: str, windows: Windows, blocked: str, doubt: str = "") -> ScopeView:
        silent = list((windows.missing[: self._names] + windows.attested)[: self._names])
        if silent:
            doubt = f"{len(windows.missing) + len(windows.attested)} have not answered"
        elif not windows.answered():
            doubt = "a roll call is under way"
        elif not doubt and self._is_tainted(scope):
            doubt = "something in it is in conflict or moving"
        if not doubt:
            return ScopeView(scope=scope, state="complete", because=blocked and f"no provisioning: {blocked}")
        return ScopeView(
            scope=scope, state="blocked" if blocked else "open", because=blocked or doubt, waiting_for=silent
        )

    def _ready(self, host: str) -> bool:
        source = self._world.topology.agent(host)
        return bool(source and source.covered) and isinstance(proofs.commandable(self._world, host, "host"), Source)

    def _rack_is_open(self, rack: str) -> bool:
        if rack not in self._open_racks:
            topology = self._world.topology
            hypervisors = (host for host in topology.racks.get(rack, ()) if topology.hosts[host].kind == "hypervisor")
            self._open_racks[rack] = any(map(self._ready, hypervisors))
        return self._open_racks[rack]

    def _rack(self, scope: str, rack: str) -> ScopeView:
        cover = self._world.cover
        windows = join((cover.racks((rack,)), cover.hosts(self._unplaced(rack)), Windows(cover.unlisted((rack,)))))
        return self._view(scope, windows, "" if self._rack_is_open(rack) else "no hypervisor in it takes commands")

    def _unplaced(self, rack: str) -> Iterator[str]:
        """Hosts that have never said their rack, and may be in this one."""
        topology = self._world.topology
        for host in topology.racks.get("", ()):
            if topology.hosts[host].reported:
                continue
            switches = [topology.hosts.get(switch) for switch in topology.map.named_hosts.get(host, ())]
            if not switches or any(switch and switch.rack == rack for switch in switches):
                yield host

    def _blocked(self, subnet: Subnet) -> str:
        """Why no address proof is at hand. A request calls its own round, so an unanswered one is no obstacle."""
        proof = proofs.address_proof(self._world, subnet)
        return "" if isinstance(proof, str) or (proof.call != () and self._world.state.warm) else proof.message

    def _subnet(self, scope: str, subnet: Subnet) -> ScopeView:
        doubt = "agents describe it differently" if subnet.contradicted else ""
        windows = join(
            (self._world.cover.reach(subnet), Windows(baseline=self._world.state.vanished.get(subnet.name, 0)))
        )
        return self._view(scope, windows, self._blocked(subnet), doubt)

    def _cloud(self) -> ScopeView:
        world, topology = self._world, self._world.topology
        windows = world.cover.anywhere(*KINDS)
        subnets = filter(None, map(topology.subnet, topology.subnet_names()))
        possible = bool(world.cover.statuses()["covered"]) and any(
            not self._blocked(subnet) and any(map(self._rack_is_open, subnet.racks or topology.racks))
            for subnet in subnets
        )
        doubt = ""
        if not windows.missing and not windows.attested:
            subnets = filter(None, map(topology.subnet, topology.subnet_names()))
            if next(troubles(world), None) or any(subnet.contradicted for subnet in subnets):
                doubt = "something is in conflict or moving"
            elif windows.unfenced:
                doubt = "old management daemons could still act"
            elif not windows.answered(world.state.removed_index):
                doubt = "a roll call is under way"
        return self._view("cloud", windows, "" if possible else "no placement is possible", doubt)
