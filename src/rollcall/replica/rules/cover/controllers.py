"""Under OVN, neutron's server changes every host's network from afar. While one may run, no host is fenced."""

from rollcall.model.machine import NEUTRON_SERVERS
from rollcall.replica.rules.world import World


def free_controllers(world: World) -> list[str]:
    """Returns the hosts that may run neutron's server: the backup's silent ones, and any that is seen to.

    Without OVN, the backup names none.
    """
    topology, attested = world.topology, world.state.operator.attested
    if not (listed := topology.listed_servers()):
        return []
    unseen = {name for name in listed if name in topology.hosts and not (topology.answers(name) or attested.get(name))}
    unfenced = world.cover.everyone().unfenced if world.cover.progress().unfenced else ()
    sources = (source for name in unfenced for source in topology.sources.get(name, ()))
    return sorted(unseen | {source.host for source in sources if set(source.legacy) & set(NEUTRON_SERVERS)})
