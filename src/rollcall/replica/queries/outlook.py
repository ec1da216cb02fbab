"""What the night would be like, beside whether it would succeed."""

from collections import Counter

from rollcall.model.recovery import about
from rollcall.model.standby import Outlook
from rollcall.replica.queries import time_left
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def outlook(world: World, hand_back: tuple[float, str]) -> Outlook:
    """Returns it for a `World` that `forecast` has played on, given what `foreseen_hand_back` said before that."""
    closes, subnets = closed_by_each(world), len(world.topology.subnet_names())
    host, count = min(closes.items(), key=lambda each: (-each[1], each[0]), default=("", 0))
    others = sum(each == count for each in closes.values()) - 1
    worst = f"If {host} were silent on the night, {count:,} of {subnets:,} subnets would give out no address."
    worst += f" Other hosts that would close as many: {others:,}." * bool(others)
    lines = [worst if count else "No single silent host would close a subnet.", hand_back[1]]
    if (trial := world.state.standby.trial) and trial.took_s:
        lines.append(f"Writing and verifying the repair would take {about(trial.took_s)}.")
    return Outlook(worst_host=host, closed_subnets=count, hand_back_s=hand_back[0], lines=lines)


def closed_by_each(world: World) -> Counter[str]:
    """Returns how many subnets each host would close, if it had fallen silent before they could be sealed."""
    topology, by_group = world.topology, Counter[tuple[str, ...] | None]()  # None: every host.
    members: dict[tuple[tuple[str, ...], str], tuple[str, ...] | None] = {}
    for subnet in filter(None, map(topology.subnet, topology.subnet_names())):
        if verdicts.trusted_registrar(world, subnet):
            by_group[subnet.registrar,] += 1
        elif not world.cover.trusts_reach(subnet):
            by_group[None] += 1
        else:
            if (key := (subnet.racks, subnet.registrar)) not in members:
                members[key] = world.cover.members(subnet)
            by_group[members[key]] += 1
    found = Counter[str]()
    for hosts, count in by_group.items():
        found.update(dict.fromkeys(filter(topology.answers, topology.hosts if hosts is None else hosts), count))
    return found


def foreseen_hand_back(world: World) -> tuple[float, str]:
    """Returns how long the release would take, in seconds and in words."""
    hosts, pace = time_left.with_daemons(world), time_left.usual_pace(world)
    estimate = time_left.before_the_release(world, hosts, pace)
    if not hosts:
        return 0, "No agent reports an old daemon, so the hand-back would release none."
    more = (
        "OpenStack's own start comes on top."
        if pace.control_plane
        else "A control plane that tells of its daemons' first round shortens that."
    )
    batches = f"Batches in a row: {estimate.batches:,}, for {len(hosts):,} hosts."
    return estimate.seconds, f"The hand-back would take {about(estimate.seconds)}. {batches} {more}"
