"""Random seeds must notice when a rule is switched off, or passing them proves nothing about it."""

import pytest

from tests.sim.catches import CATCHES, SCRIPTED
from tests.sim.gate import breach_without
from tests.sim.mutations import ALL, RESTORES, WORDS

TRIES = 150  # A change to the product shifts the timing of every seed, so later ones are tried too.


@pytest.mark.parametrize("rule", CATCHES)
def test_a_seed_breaks_a_promise_without(rule):
    profile, first = CATCHES[rule]
    assert any(breach_without(rule, profile, seed) for seed in range(first, first + TRIES))


def test_each_mutation_is_listed_once():
    assert sorted([*CATCHES, *SCRIPTED]) == sorted(ALL) and (RESTORES | WORDS).keys() <= CATCHES.keys()
