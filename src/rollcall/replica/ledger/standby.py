"""Recording the beginning and the end of standing by."""

from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.ledger import backup, hosts


def record(facts: Facts, effect: effects.OfStandby) -> None:
    facts.state.standby.since = facts.state.index
    hosts.forget_words(facts)


def end(facts: Facts) -> None:
    standby = facts.state.standby
    standby.since, standby.cut, standby.arrivals = 0, 0, []
    backup.give_up_next(facts)
