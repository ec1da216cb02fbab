"""Says in plain words why a replica is not serving."""

from rollcall.model.commands import command
from rollcall.replica.log.core import overrides, quorum
from rollcall.replica.log.core.disk import HUNG
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Override, Standing
from rollcall.replica.log.core.raft import Raft
from rollcall.replica.log.core.roll import MEND, kept_out, names

OVERRIDE = "rollcall override --config SERVER_TOML --accept-data-loss"
KEEP = f"{OVERRIDE} --keep-this-history"
_JUST_RESTORED = "a restore that the others missed, and that has yet to serve"


def waiting_for(raft: Raft) -> str:
    member, leader = raft.member, raft.leader
    if member.id in member.configuration.removed:
        return f"nothing: replica {member.id} was removed from the cluster. Stop it"
    if member.id not in member.configuration.numbers:
        return f"the other replicas to say that replica {member.id} is a member"
    if member.disk_trouble:
        return f"a working disk: replica {member.id} acknowledges nothing while it cannot write ({member.disk_trouble})"
    present, stuck = member.present(), member.stuck()
    working = {number: standing for number, standing in present.items() if number not in stuck}
    if stuck and (leader is None or not member.warm(working)):
        return f"{_disks(member, stuck)}: nothing is acknowledged there until it can be written"
    if raft.leading and (unreached := raft.leading.unreached()):
        return f"entries to reach {names(unreached)}, although heartbeats do: check the links, and their MTU"
    if leader is not None and member.current and raft.behind_s > 2 * member.tuning.hung:
        return f"entries from leader {leader}, whose heartbeats do arrive: check the link, and its MTU"
    if leader is not None and member.outside.trouble:
        return f"a working credentials folder: replica {member.id} cannot save the members ({member.outside.trouble})"
    if leader is not None:
        return (
            "" if member.current else f"its copy of the log to catch up with leader {leader}, and its rejoin to commit"
        )
    if not member.votes:
        return "the voters to elect a leader. This replica has no vote"
    if overrides.need_a_choice(member, overrides.present_logs(member)):
        return f"an operator: {choice(member)}"
    apart = [n for n, peer in member.peers.items() if member.hears(n) and overrides.is_apart(member, peer.hello)]
    if apart and not member.overridden():
        return (
            f"an operator: {names(apart)} missed this replica's override, which missed a change of members."
            f" To keep this history, run `{OVERRIDE}` here. To give it up, start this replica with no data folder"
        )
    if member.warm(present):
        return "an election among the replicas that are up"
    if silent := list(member.override_among().difference(member.in_touch())):
        return f"{names(silent)}, named by the override but silent since. {_way_out(member, present)}"
    if member.cold_quorum(present, member.overridden()):
        return _deaf(member) or "the election that ends a cold start"
    return f"{_lacking(member, present)}: {'; '.join(_facts(member, present))}. {_way_out(member, present)}"


def _disks(member: Member, stuck: list[int]) -> str:
    hung = [number for number in stuck if (hello := member.peers[number].hello) and hello.disk_trouble == HUNG]
    full = [number for number in stuck if number not in hung]
    groups = {"room on the disk of": full, "a sync to return on the disk of": hung}
    return ", and ".join(f"{what} {names(numbers)}" for what, numbers in groups.items() if numbers)


def choice(member: Member) -> str:
    groups: dict[str, list[int]] = {}
    for number, log in sorted(overrides.present_logs(member).items()):
        own, last = member.state if number == member.id else member.peers[number].hello, overrides.last_of(log)
        groups.setdefault(_JUST_RESTORED if own and own.is_restored and not last else _told(last), []).append(number)
    histories = "; ".join(f"{names(numbers)} went through {what}" for what, numbers in groups.items())
    finish = " To finish that restore, stop every replica, and restore each again. Otherwise:" * (
        _JUST_RESTORED in groups
    )
    return (
        f"the logs hold rival histories, and nothing proves which came later: {histories}.{finish}"
        f" Run `{KEEP}` on the machine of a replica whose history is to stay"
    )


def _told(override: Override | None) -> str:
    if override is None:
        return "no override"
    when = max(override.clocks.values())
    empty = f", with no disk at {names(list(override.empty))}" if override.empty else ""
    what = "a restore" if override.is_a_restore else "an override"
    return f"{what} among {names(list(override.clocks))} at Unix time {when:.0f} by their clocks{empty}"


def _deaf(member: Member) -> str:
    if member.overridden():
        return ""
    voting = member.configuration.voting
    unheard = {
        number: [other for other in peer.hello.unheard if other in voting]
        for number, peer in member.peers.items()
        if peer.hello and number in voting
    }
    facts = [f"replica {number} to hear {names(others)}" for number, others in unheard.items() if others]
    return f"{', and '.join(facts)}: a cold start needs every replica" if facts else ""


def _lacking(member: Member, present: dict[int, Standing]) -> str:
    configuration = member.configuration
    absent, size = [number for number in configuration.voting if number not in present], len(configuration.voters)
    rule = (
        f"A quorum is {quorum.majority(size)} of {size} that stayed up or rejoined,"
        f" or after restarts all {size}, and {quorum.cold_size(size)} of them with their disks"
    )
    if configuration.outgoing:
        rule += f". The members are being changed, so {names(list(configuration.outgoing))} must give one too"
    return f"{names(absent) if absent else 'the lost disks, or an operator'}. {rule}"


def _facts(member: Member, present: dict[int, Standing]) -> list[str]:
    old = member.rolled_back(present)
    known = {number: peer.stranger for number, peer in member.peers.items() if peer.stranger} | kept_out(member)
    groups = {
        "stayed up": [n for n, standing in present.items() if standing is Standing.CURRENT],
        "restarted": [n for n, standing in present.items() if standing is Standing.RESTARTED and n not in old],
        "came back with an old disk": old,
        "came back with an empty disk": [n for n, standing in present.items() if standing is Standing.EMPTY],
        "cannot be heard": [n for n in member.configuration.voting if n not in present and n not in known],
    }
    facts = [f"{names(numbers)} {what}" for what, numbers in groups.items() if numbers]
    return facts + [f"replica {number} {why}" for number, why in known.items()]


def _way_out(member: Member, present: dict[int, Standing]) -> str:
    configuration = member.configuration
    absent, need = configuration.voting.difference(present), quorum.majority(len(configuration.voting))
    if absent & kept_out(member).keys():
        return f"{MEND}. That loses nothing"
    harmless = len(absent) == 1 and member.cold_quorum(present | dict.fromkeys(absent, Standing.EMPTY), False)
    replace = (
        "If its disk is lost, start it with an empty one. If its machine is, give another its address, and start there "
        f"the folder from `{command('enroll', 'replica', str(min(absent)), '--out', 'DIR')}`. "
        "That is safe, and needs no override. "
        if harmless
        else ""
    )
    first = f"start {need} replicas (empty disks will do), then " * (not configuration.is_majority(present))
    override = f"{first}run `{OVERRIDE}` on a replica's machine"
    return f"{replace}To go on regardless, which may lose acknowledged writes, {override}"
