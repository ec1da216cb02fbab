"""The replicas as this one hears them: which of them work, and how far a change of members has come."""

from typing import Literal

from rollcall.model.protocol.log import Presence
from rollcall.model.replicas import Members, MemberView
from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.configuration import Replica
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Standing

MEND = "Set the clocks right, or renew the certificate and restart"
WRONG_CLOCK_HOURS = 2


def names(numbers: list[int]) -> str:
    return f"replica{'s' if len(numbers) > 1 else ''} {', '.join(map(str, sorted(numbers)))}"


def _heard(member: Member) -> list[int]:
    return [member.id, *filter(member.hears, member.peers)]


def with_working_logs(member: Member) -> set[int]:
    stuck = {number for number, peer in member.peers.items() if peer.hello and peer.hello.disk_trouble}
    stuck |= {member.id} if member.disk_trouble else set()
    return {n for n, standing in member.standings(_heard(member)).items() if standing is Standing.CURRENT} - stuck


def wholly_working(member: Member) -> set[int]:
    return with_working_logs(member) & member.with_working_stores()


def ready(member: Member) -> set[int]:
    """Those that may be counted on to vote. A learner must also hear every voter that works."""
    working, voting = wholly_working(member), member.configuration.voting
    unheard = {number: peer.hello.unheard for number, peer in member.peers.items() if peer.hello}
    return {n for n in working if n in voting or (working & voting).isdisjoint(unheard.get(n, ()))}


def presence(member: Member) -> Presence:
    configuration, voting = member.configuration, member.configuration.voting
    heard, logs = voting.intersection(_heard(member)), with_working_logs(member)
    working = logs & member.with_working_stores() & voting
    spare = min(len(half & logs) - quorum.majority(len(half)) for half in configuration.halves)
    can_fail = max(min(spare, len(working) - 1), 0)  # One store can answer for all.
    silent, unready = tuple(sorted(voting - heard)), tuple(sorted(heard - working))
    troubles = [f"Replica {number} {why}. {MEND}." for number, why in kept_out(member).items()] + _clocks(member)
    troubles += _reserves(member)
    return Presence(len(voting), silent, unready, can_fail, _change_waits_for(member), tuple(troubles))


def kept_out(member: Member) -> dict[int, str]:
    unheard = (number for number in sorted(member.refusals) if number in member.peers and not member.hears(number))
    return {n: f"is up, but has no link with replica {member.id} ({member.refusals[n]})" for n in unheard}


def _reserves(member: Member) -> list[str]:
    configuration = member.configuration
    missing = configuration.spares and configuration.spares - ready(member)
    told = [f"Replica {number} is a spare, but could not take a vote now." for number in sorted(missing)]
    if (zone := configuration.vital_zone) and set(configuration.zones.values()) != {zone}:
        told.append(f"The loss of zone {zone} would stop the store. See `rollcall replicas list`.")
    return told


def _clocks(member: Member) -> list[str]:
    return [
        f"The clock of replica {number} is {abs(hours):,} hours {'ahead of' if hours > 0 else 'behind'} that of replica"
        f" {member.id}. Set it right, or good certificates may be refused."
        for number, hours in sorted(member.hours_ahead.items())
        if abs(hours) >= WRONG_CLOCK_HOURS
    ]


def _change_waits_for(member: Member) -> str:
    configuration = member.configuration
    if not configuration.is_changing:
        return ""
    if configuration.voters == configuration.wanted or not (awaited := configuration.awaited(ready(member))):
        return "a quorum to save the change of members"
    if silent := list(awaited.difference(_heard(member))):
        return f"{names(silent)} to start, and to be heard"
    return f"{names(list(awaited))} to catch up, and to hear every voter"


def members(member: Member) -> Members:
    configuration, heard, working = member.configuration, _heard(member), wholly_working(member)

    def view(replica: Replica) -> MemberView:
        number = replica.number
        idle: Literal["spare", "learner"] = "spare" if number in configuration.spares else "learner"
        role: Literal["voter", "spare", "learner"] = "voter" if number in configuration.voting else idle
        goal: Literal["voter", "spare"] = "voter" if number in configuration.wanted else "spare"
        return MemberView(
            replica=number,
            role=role,
            becomes="removed" if replica.removal else "" if goal == role else goal,
            health="working" if number in working else "unready" if number in heard else "silent",
            zone=replica.zone,
            addresses=replica.addresses,
        )

    return Members(
        configuration=configuration.number,
        members=list(map(view, configuration.replicas)),
        removed=sorted(configuration.removed),
        waiting_for=_change_waits_for(member),
    )
