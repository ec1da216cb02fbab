"""Nothing records what a read has shown, so a row that could be shown once must stay among those that can."""

from random import Random
from types import SimpleNamespace

import pytest

from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.conflicts import latest


@pytest.mark.parametrize("seed", range(10))
def test_reports_and_answers_only_add_to_the_showable_rows(seed):
    dice = Random(seed)
    for _ in range(60):
        sources, claims, told, before = [Source(number, f"hv{number}") for number in range(4)], [], [], set()
        reported = SimpleNamespace(provenance=lambda _, claim, told=told: SimpleNamespace(log_index=told[claim.number]))
        for index in range(2, 80, 2):  # Calls have the odd indexes.
            source = dice.choice(sources)
            if dice.random() < 0.4:
                source.round = max(source.round, index - dice.choice([1, 1, 5]))
            else:
                own = [claim for claim in claims if claim.source is source and not claim.ending]
                why = dice.choice(["changed", "migrated"])
                for claim in own:
                    claims[claim.number] = claim._replace(ending=Ending(index, why, source.round, 0))
                if not own or why == "changed":
                    passed = Ending(index, "migrated", source.round, 0) if not own and dice.random() < 0.2 else None
                    claims.append(Claim(len(claims), ("v", source.host), source, "claim", passed))
                    told.append(index)
            now = {each.claim.number for each in latest._showable(reported, "vms", claims)}
            assert before <= now
            before = now


def test_a_key_on_thousands_of_hosts_costs_the_same_for_each(monkeypatch):
    looks, real = [], latest._Sighting.claim
    monkeypatch.setattr(latest._Sighting, "claim", property(lambda self: looks.append(1) or real.__get__(self)))
    reported = SimpleNamespace(provenance=lambda _, claim: SimpleNamespace(log_index=claim.number + 1))
    for ending in (lambda _: None, lambda number: Ending(number + 1, "deleted", 0, 0) if number % 3 else None):
        claims = [Claim(n, ("v", f"hv{n}"), Source(n, f"hv{n}"), "claim", ending(n)) for n in range(2000)]
        looks.clear()
        assert latest.latest(reported, "vms", claims) is claims[0]
        assert 0 < len(looks) < 10 * len(claims)


@pytest.mark.parametrize("called", [4, 5, 6])
def test_a_row_that_counts_is_showable_even_if_one_entry_both_ends_its_rival_and_calls_its_host(called):
    reported = SimpleNamespace(provenance=lambda *_: SimpleNamespace(log_index=5))
    old, new = Source(0, "hv0"), Source(1, "hv1")
    new.round = called
    claims = [
        Claim(0, ("v", "hv0"), old, "claim", Ending(5, "migrated", 2, 0)),
        Claim(1, ("v", "hv1"), new, "claim", None),
    ]
    showable = claims[1] in [each.claim for each in latest._showable(reported, "vms", claims)]
    assert showable == (not latest.overtaken(reported, "vms", claims)) == (called == 6)
