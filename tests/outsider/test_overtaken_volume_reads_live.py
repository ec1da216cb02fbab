"""A volume moves away from a storage node whose scan is slow, and is deleted on its new node."""

import os

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row

KINDS = {"volume": ("storage", (1, "p", "false")), "vm": ("hypervisor", ("x", "p", 1, 1, "running"))}


@pytest.mark.parametrize("kind", ["volume", "vm"])
def test_nothing_reads_live_on_a_host_that_has_reported_it_gone(tmp_path, kind):
    with Cloud(tmp_path, scan_s=300) as cloud:
        (role, cells), table, (old, new) = KINDS[kind], f"{kind}s", (f"{name}{cloud.port}" for name in ("old", "new"))
        cloud.start(*cloud.replicas)
        cloud.add_agents({old: (role, {table: [row(table, "x", old, *cells)]}), new: (role, {})})
        cloud.rebuild({})

        def read():
            reading = until(lambda: (found := cloud.get(0, "read", kind=kind, id="x"))[0] == 200 and found[1])
            return reading["state"], reading["reason"], reading["host"]

        os.mkfifo(tmp_path / "slow")
        os.replace(tmp_path / "slow", tmp_path / f"{old}.json")
        with (tmp_path / f"{old}.json").open("w"):  # Its next scan has begun, and lasts as long as this block.
            with cloud.editing(new) as tables:
                tables[table] = [row(table, "x", new, *cells)]
            until(lambda: read()[1] == "conflict")
            with cloud.editing(new) as tables:
                tables.clear()
            until(lambda: read()[1] != "conflict")

            assert read()[:2] == ("unknown", "moving"), read()
