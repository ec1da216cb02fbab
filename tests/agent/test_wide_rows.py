"""Blocks are cut by size as well as by rows."""

import pytest

from rollcall.agent.core.inventory import Inventory
from rollcall.model import blocks
from rollcall.model.machine import Scan
from rollcall.model.tables import make_row


def volumes(note):
    return {"volumes": [make_row("volumes", {"volume": f"v{n}", "host": "st1", "note": note(n)}) for n in range(100)]}


def prepared(tables):
    inventory = Inventory()
    inventory.apply(Scan(tables), 0)
    inventory.prepare()
    return inventory.everything().added


@pytest.mark.parametrize("encode", [blocks.encode, prepared])
@pytest.mark.parametrize("note", [lambda n: f"{n:04}" * 100, lambda n: "x" * 2000], ids=["own", "shared"])
def test_wide_rows_go_into_blocks_that_a_gateway_accepts(monkeypatch, encode, note):
    monkeypatch.setattr(blocks, "MAX_BLOCK_BYTES", 10_000)
    monkeypatch.setattr(blocks, "MAX_BLOCK_CHARACTERS", 40_000)
    monkeypatch.setattr(blocks, "ESTIMATE_UP_TO", 1000)
    packed = encode(tables := volumes(note))
    assert sum(blocks.check(blocks.unpack(block), "st1").rows for block in packed) == 100
    assert sorted(blocks.decode(packed)["volumes"]) == sorted(tables["volumes"])
