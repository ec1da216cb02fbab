"""One thing under several keys: an address in overlapping subnets, a volume with a backend's id, or a made-up id."""

from itertools import chain

from rollcall.model.tables import Key
from rollcall.replica.facts.backup.lookalikes import Pair
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.addresses.spaces import Sample
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def locate(world: World, table: str, key: Key) -> Key:
    """Returns the key that answers a question about this one.

    An address is not absent while another subnet's id has it.
    """
    if table in ("vms", "ports") and world.state.backup.meets_made_up_ids and not world.claims.find(table, key):
        return ((world.joins.vm if table == "vms" else world.joins.port)(key[0]),)
    subnet = world.topology.subnet(key[0]) if table == "ips" else None
    if table == "ips" and not subnet and world.state.backup.meets_made_up_ids and not world.claims.find(table, key):
        subnet = world.topology.subnet(world.joins.subnet(*key))
        key = (subnet.name, key[1]) if subnet else key
    if not subnet:
        return world.claims.names.own(table, key)
    found = _among_neighbours(world, subnet, key)
    if verdicts.judge(world, "ips", found).state != "absent":
        return found
    held = world.held_astray.find(world.spaces.networks(subnet), key[1])
    return next((claim.row[:2] for claim in held if not claim.ending), found)


def _among_neighbours(world: World, subnet: Subnet, key: Key) -> Key:
    spaces, ip = world.spaces, key[1]
    if not spaces.may_have_neighbours(subnet, ip):
        return key
    if holders := [claim for claim in world.claims.current("ips", key) + spaces.rivals(key) if claim.role == "claim"]:
        return holders[0].row[:2]

    def state_in(name: str) -> str:
        return verdicts.judge(world, "ips", (name, ip)).state

    def may_share(name: str) -> bool:
        return spaces.may_share(
            subnet, name, world.claims.find("ips", (name, ip)), world.backup.find("ips", (name, ip))
        )

    def is_taken_in(name: str) -> bool:
        return states[name] != "absent" and may_share(name)

    def is_moving_in(name: str) -> bool:
        return (
            bool(world.claims.find("ips", (name, ip))) and verdicts.judge(world, "ips", (name, ip)).reason == "moving"
        )

    if (own := state_in(key[0])) == "reserved":
        near = spaces.possible_neighbours(subnet, Sample(("moving", ip), is_moving_in), ip)
        return next((each.name for each in near if is_moving_in(each.name) and may_share(each.name)), key[0]), ip
    if own != "absent":
        return key
    near = spaces.possible_neighbours(subnet, Sample(("state", ip), state_in), ip)
    states = {each.name: state_in(each.name) for each in near}
    doubted = (name for state in ("unknown", "reserved") for name in states if states[name] == state)
    return next(chain(doubted, filter(is_taken_in, states)), key[0]), ip


def open_pairs(world: World) -> list[Pair]:
    """Returns the pairs of lookalikes that the operator can decide.

    What the backup puts on a host that has not answered may simply be there.
    """

    def may_be_elsewhere(pair: Pair) -> bool:
        rows = world.backup.find(pair.table, (pair.listed,))
        is_seen = pair.table == "ports" and any(world.claims.find("vms", (row.vm,)) for row in rows)
        return not is_seen and bool(absences.unheard_holders(world, pair.table, rows))

    return sorted((pair for pair in world.lookalikes.pairs() if not may_be_elsewhere(pair)), key=lambda pair: pair[:3])
