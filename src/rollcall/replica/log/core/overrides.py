"""The term in which an override begins a new history.

It must be above every term of the history that is given up, or that could win an election again. The absent replicas
may have been through an earlier override of which no disk here knows, so no count will do. The term comes from the
clock, and runs faster than elections can use terms up. It is the latest clock among the replicas, so one that
is slow does no harm. Against one that was fast, a replica votes away its own override only if a majority agrees.
"""

from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.member import Member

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


def may_yield_to(member: Member, theirs: tuple[int, ...]) -> bool:
    """Whether a longer log that went through these overrides may replace this one."""
    if set(member.state.overrides[-1:]) <= set(theirs) or member.overridden():
        return True
    return sum(hello.overrides == theirs for hello in member.hellos()) >= quorum.majority(member.size)


def next_term(member: Member) -> int:
    """Runs ahead of the clocks only where they are plainly wrong, since a later override must be able to pass it."""
    now = max(_term_at(hello.unix_time) for hello in [member.hello(), *member.hellos()])
    if now and member.term <= now + _SKEW:
        return max(now, member.term + 1)
    return member.term + _SKIPPED
