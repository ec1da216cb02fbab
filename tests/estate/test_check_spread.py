"""The checker's work, spread over processes."""

from rollcall.drill.check import spread
from rollcall.drill.check.verdicts import SHOWN_VIOLATIONS, Promise, Tally


def tally_of(count):
    tally = Tally()
    tally.fail(Promise.TRUE, "earlier")
    spread.judge_each(range(count), lambda number: tally.require(Promise.TRUE, number % 7, f"{number}"), tally)
    return tally.verdicts


def test_the_verdicts_are_those_of_one_process(monkeypatch):
    alone = tally_of(200)
    monkeypatch.setattr(spread, "SLICE", 9)
    assert tally_of(200) == alone
    verdict = alone[Promise.TRUE]
    assert (verdict.checked, verdict.violated, len(verdict.violations)) == (200, 30, SHOWN_VIOLATIONS)
