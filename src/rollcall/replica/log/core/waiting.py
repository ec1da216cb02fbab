"""Says in plain words why a replica is not serving."""

from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Standing

OVERRIDE = "rollcall override --config SERVER_TOML --accept-data-loss"


def waiting_for(member: Member, leader: int | None) -> str:
    if member.disk_trouble:
        return f"a working disk: replica {member.id} acknowledges nothing while it cannot write ({member.disk_trouble})"
    present, stuck = member.present(), member.stuck()
    if stuck and (leader is None or len(present) - len(stuck) < quorum.majority(member.size)):
        return f"room on the disk of {_names(stuck)}: nothing is acknowledged there until it can be written"
    if leader is not None:
        return (
            "" if member.current else f"its copy of the log to catch up with leader {leader}, and its rejoin to commit"
        )
    if quorum.warm(member.size, present.values()):
        return "an election among the replicas that are up"
    if silent := [number for number in member.override_among() if number not in present]:
        return f"{_names(silent)}, named by the override but silent since. {_way_out(member, present)}"
    if member.cold_quorum(present, member.overridden()):
        return "the election that ends a cold start"
    return f"{_lacking(member, present)}: {'; '.join(_facts(member, present))}. {_way_out(member, present)}"


def _names(numbers: list[int]) -> str:
    return f"replica{'s' if len(numbers) > 1 else ''} {', '.join(map(str, sorted(numbers)))}"


def _lacking(member: Member, present: dict[int, Standing]) -> str:
    size = member.size
    absent = [number for number in range(size) if number not in present]
    rule = (
        f"A quorum is {quorum.majority(size)} of {size} that stayed up or rejoined,"
        f" or after restarts {quorum.cold_size(size)} of {size} with their disks"
    )
    return f"{_names(absent) if absent else 'the lost disks, or an operator'}. {rule}"


def _facts(member: Member, present: dict[int, Standing]) -> list[str]:
    old = member.rolled_back(present)
    groups = {
        "stayed up": [n for n, standing in present.items() if standing is Standing.CURRENT],
        "restarted": [n for n, standing in present.items() if standing is Standing.RESTARTED and n not in old],
        "came back with an old disk": old,
        "came back with an empty disk": [n for n, standing in present.items() if standing is Standing.EMPTY],
        "cannot be heard": [n for n, peer in member.peers.items() if n not in present and not peer.stranger],
    }
    facts = [f"{_names(numbers)} {what}" for what, numbers in groups.items() if numbers]
    return facts + [f"replica {number} {peer.stranger}" for number, peer in member.peers.items() if peer.stranger]


def _way_out(member: Member, present: dict[int, Standing]) -> str:
    need = quorum.majority(member.size)
    first = f"start {need} replicas (empty disks will do), then " if len(present) < need else ""
    return f"To go on regardless, which may lose acknowledged writes, {first}run `{OVERRIDE}` on a replica's machine"
