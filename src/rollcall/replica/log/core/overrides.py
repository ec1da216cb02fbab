"""The term in which an override begins a new history, and which histories may replace which.

The term should be above every term of the history that is given up. The absent replicas may have been through an
earlier override of which no disk here knows, so no count will do. The term comes from the latest clock among the
replicas, and runs faster than elections can use terms up.

No saved write rests on that. Clocks can be wrong and disks can return, so a log gives way only to one that knew of its
last override. Between other logs, which are *rivals*, an operator chooses.

A restored snapshot begins a new history too, and counts as an override here. Restored copies leave no such record, and
are known by their `cold_starts`.
"""

from rollcall.replica.log.core import cold_starts
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Beat, Hello, Lineage, Override, Standing

_SKIPPED = 1000
_FIRST_DAY = 1_735_689_600  # 1 January 2025.
_TERMS_PER_S = 4
_SKEW = 10 * _TERMS_PER_S  # Another candidate's clock may be this far ahead of the last that was heard of it.
_LAST_TERM = 0xF000_0000  # In 2056. A stamp has 32 bits for the term.


class NoOverride(Exception):
    """Why an override was refused. Nothing was changed."""


def term_at(unix_time: float) -> int:
    term = (unix_time - _FIRST_DAY) * _TERMS_PER_S
    return int(term) if 0 < term < _LAST_TERM else 0


def check_clock(unix_time: float) -> None:
    if not term_at(unix_time):
        raise NoOverride("this machine's clock is years off, and overrides are ordered by the clock; set it first")


def record(member: Member, stamp: int, is_a_restore: bool) -> None:
    present = member.present()
    hellos = {number: member.peers[number].hello for number in present if number != member.id}
    clocks = {number: hello.unix_time for number, hello in hellos.items() if hello} | {member.id: member.unix_time}
    empty = tuple(number for number, standing in present.items() if standing is Standing.EMPTY)
    logs = [log for hello in [member.hello(), *member.hellos()] for log in hello.gives_up]
    logs += present_logs(member).values() if is_a_restore else ()
    gave_up = {each.stamp for log in logs for each in log.overrides}.union(member.state.restored_over or ())
    override = Override(stamp, clocks, empty, tuple(sorted(gave_up)), is_a_restore)
    member.save(overrides=(*member.state.overrides, override))


def last_of(log: Lineage) -> Override | None:
    """A leader saves its override before its first entry. Without that entry, the override has done nothing."""
    return next((each for each in reversed(log.overrides) if each.stamp <= log.last[0]), None)


def known_to(overrides: tuple[Override, ...]) -> set[int]:
    return {stamp for each in overrides for stamp in (each.stamp, *each.gave_up)}


def knows_of(overrides: tuple[Override, ...], log: Lineage) -> bool:
    """Whether a history that went through these has heard of that log's last override."""
    return (last := last_of(log)) is None or last.stamp in known_to(overrides)


def may_replace(member: Member, winner: Lineage, loser: Lineage) -> bool:
    if not (knows_of(winner.overrides, loser) or _outnumbers(member, winner, loser)):
        return False
    if winner.last < loser.last:
        return outvotes(member, winner, loser)
    return not cold_starts.would_undo(member.configuration, present_logs(member), winner, loser)


def outvotes(member: Member, winner: Lineage, loser: Lineage) -> bool:
    """Whether the loser gives way whatever its stamp. An override needs only a majority, so no count undoes one."""
    logs = present_logs(member)
    return knows_of(winner.overrides, loser) and cold_starts.outvotes(member.configuration, logs, winner, loser)


def _outnumbers(member: Member, winner: Lineage, loser: Lineage) -> bool:
    """Every voter takes part in a restore. So of two that know nothing of each other, the earlier is only on disks
    that were rolled back, and those are a minority."""
    if not all(last and last.is_a_restore for last in map(last_of, (winner, loser))):
        return False
    logs = present_logs(member)
    knowing = [number for number, log in logs.items() if knows_of(log.overrides, winner)]
    return not knows_of(loser.overrides, winner) and member.configuration.is_majority(knowing)


def holds_out_against(member: Member, theirs: tuple[Override, ...]) -> bool:
    """Whether that history knows nothing of this log's last override, which a majority of the voters may still share.

    With other members, that history could have a quorum of its own, and make these replicas give up theirs."""
    own = member.lineage
    if knows_of(theirs, own):
        return False
    others = [number for number, log in present_logs(member).items() if not knows_of(log.overrides, own)]
    return member.configuration.is_majority(member.configuration.voting.difference(others))


def is_apart(member: Member, word: Hello | Beat | None) -> bool:
    """Whether its sender has later members, of a history that this one holds out against."""
    return bool(word and word.configured > member.configuration.version and holds_out_against(member, word.overrides))


def present_logs(member: Member) -> dict[int, Lineage]:
    hellos = {number: member.peers[number].hello for number in member.in_touch() if number != member.id}
    return {number: hello.lineage for number, hello in hellos.items() if hello} | {member.id: member.lineage}


def need_a_choice(member: Member, logs: dict[int, Lineage]) -> bool:
    """Whether rivals keep each of these logs from being elected."""
    standings = member.standings(logs)
    for number, log in logs.items():
        voters = {voter: standings[voter] for voter, other in logs.items() if may_replace(member, log, other)}
        if len(voters) == len(logs) or (standings[number] is Standing.CURRENT and member.warm(voters)):
            return False
    return True


def rivals_of(member: Member, logs: dict[int, Lineage]) -> dict[int, Lineage]:
    own = member.lineage
    return {n: log for n, log in logs.items() if not (may_replace(member, log, own) or may_replace(member, own, log))}


def next_term(member: Member) -> int:
    """Runs ahead of the clocks only where they are plainly wrong, since a later override must be able to pass it."""
    now = max(term_at(hello.unix_time) for hello in [member.hello(), *member.hellos()])
    if now and member.term <= now + _SKEW:
        return max(now, member.term + 1)
    return member.term + _SKIPPED
