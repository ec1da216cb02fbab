"""Spans of addresses are cut in one pass, since a slow step on the store's thread stops every replica."""

import random

import pytest

from rollcall.replica.facts.fleet import ranges


def addresses(spans):
    return [number for each in spans for number in each]


@pytest.mark.parametrize("seed", range(5))
def test_they_agree_with_sets(seed):
    dice = random.Random(seed)
    for _ in range(200):
        ours, theirs = (
            [range(start := dice.randrange(40), start + dice.randrange(9)) for _ in range(dice.randrange(6))]
            for _ in range(2)
        )
        assert addresses(ranges.common(ours, theirs)) == sorted({*addresses(ours)} & {*addresses(theirs)})
        assert addresses(ranges.without(ours, theirs)) == sorted({*addresses(ours)} - {*addresses(theirs)})


@pytest.mark.parametrize("cut", [ranges.common, ranges.without])
def test_the_work_grows_with_the_number_of_spans_and_not_its_square(cut, monkeypatch):
    made = []
    pools, singles = ([range(4 * n, 4 * n + size) for n in range(200)] for size in (3, 1))
    monkeypatch.setattr(ranges, "range", lambda *ends: made.append(ends) or range(*ends), raising=False)
    assert len(cut(pools, singles)) == 200
    assert len(made) < 10 * 200
