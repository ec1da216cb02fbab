"""The term in which an override begins a new history.

It must be above every term of the history that is given up, or that could win an election again. The absent replicas
may have been through an earlier override of which no disk here knows, so no count will do. The term comes from the
clock, as a generation does, and runs faster than elections can use terms up.
"""

from rollcall.replica.log.core.member import Member

_SKIPPED = 1000
_FIRST_DAY = 1_735_689_600  # 1 January 2025.
_TERMS_PER_S = 4
_LAST_TERM = 0xF000_0000  # In 2056. A stamp has 32 bits for the term.


class NoOverride(Exception):
    """Why an override was refused. Nothing was changed."""


def term_at(unix_time: float) -> int:
    if not 0 < (term := int((unix_time - _FIRST_DAY) * _TERMS_PER_S)) < _LAST_TERM:
        raise NoOverride("this machine's clock is years off, and overrides are ordered by the clock; set it first")
    return term


def next_term(member: Member) -> int:
    return max(member.term + _SKIPPED, *(hello.override_term for hello in [member.hello(), *member.hellos()]))
