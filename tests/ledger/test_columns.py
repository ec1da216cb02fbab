"""The native loops against plain Python, on enough rows to be shared between threads."""

from collections import defaultdict
from random import Random

import numpy as np
import pytest

from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import among, hash_text, hash_texts
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.intake import Intake
from rollcall.replica.columns.tables import Columns, hash_key


def add(columns, packed):
    intake = Intake(columns, ())
    intake.wait(intake.expect(packed))
    columns.reveal_all()


def filled(seed, count=90_000):
    """Lots of uneven size, so that columns and indexes grow many times."""
    random = Random(seed)
    texts = ["".join(random.choices("ab9é-", k=random.randrange(1, 150))) for _ in range(300)]
    listed = [
        (random.choice(texts[:3]), f"10.0.{n >> 8 & 127}.{n & 255}", random.choice(texts), "", "false", "")
        for n in (random.randrange(40_000) for _ in range(count))
    ]
    columns, at = Columns(), 0
    while at < count:
        lot = listed[at : at + 1 + random.randrange(3 * at + 1)]
        add(columns, [b for first in range(0, len(lot), 700) for b in blocks.encode({"ips": lot[first : first + 700]})])
        at += len(lot)
    return columns, listed


@pytest.fixture(scope="module")
def sample():
    return filled(1)


def test_rows_hashes_and_distinct_texts_are_those_that_went_in(sample):
    columns, listed = sample
    assert columns.rows("ips", slice(None)) == listed
    assert columns.hashes("ips", (2, 1)).tolist() == [hash_texts((row[2], row[1])) for row in listed]
    for column in (1, 2, 3):
        values, places = columns.values("ips", column)
        assert values == list(dict.fromkeys(row[column] for row in listed))
        assert [values[place] for place in places] == [row[column] for row in listed]
    assert columns.scan("ips", 2, listed[5][2]).tolist() == [
        n for n, row in enumerate(listed) if row[2] == listed[5][2]
    ]


def test_the_index_finds_what_a_dict_does(sample):
    columns, listed = sample
    index, by_key = columns.index["ips"], defaultdict(list)
    before = []
    for number, row in enumerate(listed):
        before.append(by_key[row[:2]][-1] if by_key[row[:2]] else -1)
        by_key[row[:2]].append(number)
    by_key["no", "such"] = []
    wanted = np.array([hash_key("ips", key) for key in by_key], np.uint64)
    assert list(map(index.find, wanted.tolist())) == list(by_key.values())
    assert index.newest(wanted).tolist() == [numbers[-1] if numbers else -1 for numbers in by_key.values()]
    rows, met = index.match(wanted, (np.arange(len(wanted)) % 2).astype(np.uint8), skip=0)
    assert rows.tolist() == [row if n % 2 else -1 for n, row in enumerate(index.newest(wanted).tolist())]
    assert set(np.flatnonzero(met).tolist()) == set(rows[1::2].tolist()) - {-1}
    assert index.before(slice(None)).tolist() == before
    counts = [[sum(n % 3 == mark for n in numbers) for mark in (1, 2)] for numbers in by_key.values()]
    tallies = {
        key: (a > 0) | (b > 0) << 1 | (a > 1) << 4 | (b > 1) << 5 for key, (a, b) in zip(by_key, counts, strict=True)
    }
    found = index.tally((np.arange(len(listed)) % 3).astype(np.uint8), plain=1)
    assert found.tolist() == [1 if n % 3 == 1 else tallies[row[:2]] for n, row in enumerate(listed)]
    few = set(wanted[:500].tolist())
    assert among(view(index.keys), few).tolist() == [n for n, key in enumerate(view(index.keys).tolist()) if key in few]


def test_rows_are_compared_by_text_and_no_row_equals_none(sample):
    (columns, listed), (other, its) = sample, filled(1, 50_000)
    random = np.random.default_rng(1)
    ours = random.integers(0, 50_000, 60_000)
    theirs = np.where(random.random(60_000) < 0.5, ours, random.integers(-1, 50_000, 60_000))
    expected = [b >= 0 and listed[a][0:3:2] == its[b][0:3:2] for a, b in zip(ours, theirs, strict=True)]
    assert columns.same("ips", [0, 2], ours, other, theirs).tolist() == expected
    assert 25_000 < sum(expected) < 35_000
    assert not columns.same("ips", [0], ours, Columns(), np.full(60_000, -1)).any()


def test_near_strings_get_different_hashes_and_spread_over_buckets():
    texts = [f"10.{a}.{b}.{c}" for a in range(4) for b in range(256) for c in range(64)]
    hashes = np.array(list(map(hash_text, texts)), np.uint64)
    assert len(set(hashes.tolist())) == len(texts)
    assert np.bincount((hashes >> np.uint64(48)).astype(np.int64)).max() <= 10


@pytest.mark.parametrize("codes", [b"\x01\0\0\0" * 3, b"\xff" * 12, bytes(10)])
def test_a_block_that_points_outside_itself_is_never_read(codes):
    with pytest.raises(ValueError, match="damaged"):
        add(Columns(), [blocks.pack(blocks.Block(b"a\0", {"links": codes}))])


def test_a_block_with_bytes_after_its_frame_is_refused_before_the_log():
    (block,) = blocks.encode({"links": [("a", "b", "")]})
    with pytest.raises(BadInput, match="damaged"):
        blocks.check(blocks.unpack(block + b"more"))


@pytest.mark.parametrize("count", [0, 1, 3, 500])
def test_gathering_finds_every_row_of_each_key_in_a_crowd_too(count):
    random = Random(count)
    keys = [hash_text(str(int(random.paretovariate(0.5)))) for _ in range(3000)]
    wanted = [hash_text(str(1 + number % 300)) for number in range(count)]
    at, rows = Index.of(np.array(keys, np.uint64)).gather(np.array(wanted, np.uint64))
    expected = [(place, row) for place, key in enumerate(wanted) for row, own in enumerate(keys) if own == key]
    assert sorted(zip(at.tolist(), rows.tolist(), strict=True)) == expected
