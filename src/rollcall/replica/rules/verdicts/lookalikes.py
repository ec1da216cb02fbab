"""Which pairs of lookalikes are one thing, and how to put a pair to the operator."""

from collections import Counter, defaultdict

from rollcall.replica.facts.backup.lookalikes import TABLES, Pair


def one_to_one(pairs: list[Pair], never_reused: bool = False) -> list[Pair]:
    """Returns the pairs in which each side has more in common with the other than with anything else that is left, or
    with a newer thing.

    `never_reused` is the operator's word that none inherits a MAC or a name.
    """
    found: list[Pair] = []
    while clear := [pair for pair in _clear(pairs) if never_reused or not pair.may_be_inherited]:
        found += clear
        taken = {side for pair in clear for side in _sides(pair)}
        pairs = [pair for pair in pairs if taken.isdisjoint(_sides(pair))]
    return found


def _clear(pairs: list[Pair]) -> list[Pair]:
    best: dict[tuple[str, bool, str], Counter[int]] = defaultdict(Counter)
    for pair in pairs:
        for side in _sides(pair):
            best[side][len(pair.shared)] += 1

    def is_best(pair: Pair) -> bool:
        return all(max(best[side].items()) == (len(pair.shared), 1) for side in _sides(pair))

    return [pair for pair in pairs if pair.telling and not pair.differences and is_best(pair)]


def _sides(pair: Pair) -> list[tuple[str, bool, str]]:
    return [(pair.table, True, pair.listed), (pair.table, False, pair.reported)]


def describe(pair: Pair) -> str:
    why = f"they share their {' and '.join(sorted(pair.shared))}" if pair.shared else "it has no UUID or MAC to go by"
    why += f", but differ in their {', '.join(pair.differences)}" * bool(pair.differences)
    why += "; any VM with that address would have that MAC" * pair.has_derived_mac
    why += ", but not their MAC, so it may be a newer card" * (pair.has_another_mac and not pair.differences)
    why += "; so would a newer one that was given it" * (pair.may_be_inherited and not pair.differences)
    return f"{TABLES[pair.table]} {pair.listed} of the backup may be the one reported as {pair.reported}: {why}"
