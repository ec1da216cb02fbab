"""The C check of a block against the Python one. ROLLCALL_SCREEN_SEEDS says how many run under sanitizers."""

import os
import shutil
import subprocess
import sys
from array import array
from itertools import product
from pathlib import Path
from random import Random

import pytest

from rollcall.common import screen
from rollcall.model import blocks
from rollcall.model.address_shapes import PLAIN_ADDRESS
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

GOOD = {
    "host": ["hv"],
    "ip": ["10.0.0.1", "255.249.199.0", "fd00::1", "fd00:0:1::", "1:2:3:4:5:6:0:8", "::1", "::ffff:1.2.3.4"],
    "cidr": ["10.0.0.0/8", "fd00::/64"],
    "racks": ["", "r1", "r1 r2", "é " * 40 + "r"],
    "kind": ["", "switch"],
    "power": ["", "running"],
    "shared": ["true", "false"],
    "multiattach": ["true", "false"],
    "vcpus": ["", "0", "16"],
    "ram_mb": ["512", "999999999999"],
    "size_gb": ["1"],
}
TEXT = ["a", "hv", "true", "10.0.0.1", "naïve", "名前", "\U0001f600", "x" * 300, "é" * 9000]
ODD = ["", " ", "hv ", "h", "hvv", "True", "01", "1" * 13, "10.0.0.1/8", "r1  r2", "a\x1eb", "10.0.0.01", "FD00::1"]


def outcome(check, block, host):
    try:
        return check(block, host)
    except BadInput as error:
        return error.code, error.message


def ordinary(random):
    def row(table):
        return (*(random.choice(GOOD.get(column, TEXT)) for column in COLUMNS[table]), random.choice(["", *TEXT]))

    names = random.sample(list(COLUMNS), random.randint(1, len(COLUMNS)))
    return {table: [row(table) for _ in range(random.choice([1, 2, 9]))] for table in names}


def spoil_a_value(tables, random):
    rows = random.choice(list(tables.values()))
    row = list(rows.pop(random.randrange(len(rows))))
    row[random.randrange(len(row))] = random.choice([*ODD, *TEXT, *random.choice(list(GOOD.values()))])
    rows.insert(random.randint(0, len(rows)), tuple(row))


def spoil_the_bytes(block, random):
    parts = {None: block.pool, **block.tables}
    name = random.choice([None, random.choice(list(block.tables))])
    data = bytearray(parts.pop(name))
    at = random.choice([random.randrange(len(data)), len(data) - 1])
    match random.randrange(5):
        case 0:
            data[at] = random.choice([0, 1, 0x80, 0xED, 0xFF, *b"0:.", random.randrange(256)])
        case 1:
            del data[random.choice([0, at, at // 4 * 4]) :]
        case 2:
            data.insert(at, random.choice(b"\x000:.f"))
        case 3:
            data[at // 4 * 4 : at // 4 * 4 + 4] = array("I", [block.pool.count(0) - random.randrange(2)]).tobytes()
        case 4:
            name = name and random.choice([*COLUMNS, "other"])
    parts[name] = bytes(data)
    return blocks.Block(parts.pop(None), parts)


def compare(seed):
    random = Random(seed)
    tables, host = ordinary(random), random.choice(["hv", "hv", "hv", None, "", "h", "hv\0", "\udc80"])
    if seed % 3 == 1:
        spoil_a_value(tables, random)
    block = blocks.build(tables)
    if seed % 3 == 2:
        block = spoil_the_bytes(block, random)
    expected = outcome(blocks.check, block, host)
    assert outcome(screen.check, block, host) == expected, seed
    return isinstance(expected, blocks.Extent), screen.plain_extent(block, host) is not None


def test_it_gives_the_python_checks_verdict_and_seldom_needs_it_for_a_good_block():
    results = [compare(seed) for seed in range(3000)]
    good = [plain for passed, plain in results if passed]
    assert 500 < len(good) < 2500 and sum(good) > 0.95 * len(good)


def addresses(random):
    octets = ["0", "00", "01", "9", "10", "99", "100", "255", "256", "260", "1000", "", "a", " 1", "1/"]
    yield from (f"{first}.{middle}.1.{last}" for first, middle, last in product(octets, repeat=3))
    yield from (".".join("1" * count) for count in range(1, 7))
    yield from (":".join(groups) for count in range(1, 10) for groups in product(["", "0", "a"], repeat=count))
    groups = ["", "0", "00", "0a", "a0", "ffff", "fffff", "A", "g", "`", "/", "1.2.3.4", *"12345678" * 3]
    yield from (":".join(random.choices(groups, k=random.randint(2, 9))) for _ in range(10_000))


def test_an_address_passes_unasked_if_it_has_a_plain_shape_and_only_if_it_is_canonical(monkeypatch):
    monkeypatch.setattr(screen, "_remembered", lambda value: value[1:] == b"false")
    for text in addresses(Random(1)):
        block = blocks.build({"ips": [("s", text, "p", "hv", "false", "")]})
        passed = screen.plain_extent(block, "hv") is not None
        assert passed or not PLAIN_ADDRESS.fullmatch(text), text
        assert not passed or canonical_ip(text) == text


def test_more_odd_values_than_it_can_set_aside_go_to_the_python_check():
    rows = [("s", f"::{number:x}", "p", "hv", "false", "") for number in range(1, 3000)]
    assert screen.plain_extent(blocks.build({"ips": rows}), "hv") is None
    assert screen.check(blocks.build({"ips": rows}), "hv").rows == len(rows)
    with pytest.raises(BadInput, match="canonical"):
        screen.check(blocks.build({"ips": [*rows, ("s", "::01", "p", "hv", "false", "")]}), "hv")


def test_rows_that_share_a_long_string_count_it_each():
    block = blocks.build({"links": [("hv", "é" * 60_000, "")] * 5000})
    with pytest.raises(BadInput, match="characters at most"):
        screen.check(block, "hv")


def test_the_c_reads_and_writes_only_what_it_may(tmp_path):
    if not shutil.which("gcc"):
        pytest.skip("the sanitizers need gcc")
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    package = shutil.copytree(Path(screen.__file__).parents[2], tmp_path / "rollcall")
    build = f"import hatch_build as h; h.compile_kernel(h.Path({str(package / 'common/screen/kernel.c')!r}))"
    root, flags = Path(__file__).parents[2], "-g -fsanitize=address,undefined -fno-sanitize-recover=all"
    subprocess.run([sys.executable, "-c", build], cwd=root, env=os.environ | {"CFLAGS": flags}, check=True)
    watched = {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    line = [sys.executable, __file__, os.environ.get("ROLLCALL_SCREEN_SEEDS", "1500")]
    said = subprocess.check_output(line, env=os.environ | watched | {"PYTHONPATH": str(tmp_path)}, text=True)
    assert "agree" in said and str(package) in said
    print(said)


if __name__ == "__main__":
    test_an_address_passes_unasked_if_it_has_a_plain_shape_and_only_if_it_is_canonical(patch := pytest.MonkeyPatch())
    patch.undo()
    test_more_odd_values_than_it_can_set_aside_go_to_the_python_check()
    verdicts = [compare(seed) for seed in range(int(sys.argv[1]))]
    print(f"{screen.__file__}: {len(verdicts)} blocks agree, {sum(passed for passed, _ in verdicts)} of them good")
