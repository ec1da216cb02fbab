"""The term in which an override begins a new history.

It must be above every term of the history that is given up, or that could win an election again. The absent replicas
may have been through an earlier override of which no disk here knows, so no count will do. The term comes from the
clock, and runs faster than elections can use terms up. It is the latest clock among the replicas, so one that
is slow does no harm. Against one that was fast, a replica votes away its own override only if a majority agrees, and
all else that is known of the two says the same.
"""

from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Override, Standing

_SKIPPED = 1000
_FIRST_DAY = 1_735_689_600  # 1 January 2025.
_TERMS_PER_S = 4
_SKEW = 10 * _TERMS_PER_S  # Another candidate's clock may be this far ahead of the last that was heard of it.
_LAST_TERM = 0xF000_0000  # In 2056. A stamp has 32 bits for the term.


class NoOverride(Exception):
    """Why an override was refused. Nothing was changed."""


def _term_at(unix_time: float) -> int:
    term = (unix_time - _FIRST_DAY) * _TERMS_PER_S
    return int(term) if 0 < term < _LAST_TERM else 0


def check_clock(unix_time: float) -> None:
    if not _term_at(unix_time):
        raise NoOverride("this machine's clock is years off, and overrides are ordered by the clock; set it first")


def record(member: Member, stamp: int) -> None:
    present = member.present()
    hellos = {number: member.peers[number].hello for number in present if number != member.id}
    clocks = {number: hello.unix_time for number, hello in hellos.items() if hello} | {member.id: member.unix_time}
    empty = tuple(number for number, standing in present.items() if standing is Standing.EMPTY)
    member.save(overrides=(*member.state.overrides, Override(stamp, clocks, empty)))


def may_yield_to(member: Member, theirs: tuple[Override, ...]) -> bool:
    """Whether a longer log that went through these overrides may replace this one."""
    mine = member.state.overrides
    if not mine or mine[-1] in theirs or member.overridden():
        return True
    if sum(hello.overrides == theirs for hello in member.hellos()) < quorum.majority(member.size):
        return False
    rivals = [each for each in theirs if each not in mine]
    return not rivals or _came_after(rivals, [each for each in mine if each not in theirs])


def _came_after(these: list[Override], those: list[Override]) -> bool:
    """A majority proves nothing alone, since a disk that was given up may have returned to it.

    Two overrides share a replica, which must have forgotten the first. Its disk and its own clock tell which that was.
    """
    now, then = these[-1].clocks, those[-1].clocks
    by_clocks = all(now[number] >= then[number] for number in now.keys() & then.keys())
    return by_clocks and _lost_a_disk_of(these, those) and not _lost_a_disk_of(those, these)


def _lost_a_disk_of(these: list[Override], those: list[Override]) -> bool:
    return any(number in other.clocks for each in these for number in each.empty for other in those)


def next_term(member: Member) -> int:
    """Runs ahead of the clocks only where they are plainly wrong, since a later override must be able to pass it."""
    now = max(_term_at(hello.unix_time) for hello in [member.hello(), *member.hellos()])
    if now and member.term <= now + _SKEW:
        return max(now, member.term + 1)
    return member.term + _SKIPPED
