"""A VM that has moved since the dump, to a host that then fell silent, on the example panel."""

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps.imagined import as_it_reads
from rollcall.maps.mapfile import read_map
from rollcall.maps.plan import plan
from rollcall.maps.reading import restored
from rollcall.maps.repair import Site, repair
from tests.maps import hosting, servers

MOVED = "4"  # The dump has it on hv1.


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def dumped(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("panel")
    with servers.installed(request.param), servers.server(request.param, folder / "db") as server:
        story.first_day(Panel(server.url))
        return read_map(hosting.map_for(request.param, folder)), server.dump(folder / "dump.sql")


def last_seen_on_hv3(dump, host_state="unknown", **fact):
    evidence = as_it_reads(dump)
    evidence.rows["hosts"]["hv3"]["state"] = host_state
    evidence.rows["vms"][MOVED].update({"state": "unknown", "reason": "unreachable", "host": "hv3"} | fact)
    return evidence


def used_memory(site):
    with site.scratch.connect() as session:
        return {host: int(kb) for host, kb in session.texts("SELECT hostname, used_memory_kb FROM nodes")}


def test_it_is_locked_on_the_silent_host_until_that_answers(dumped):
    map, dump = dumped
    with restored(map, dump) as scratch:
        site = Site.of(map, dump, scratch)
        old, used = site.dump.rows["vms"][MOVED], used_memory(site)
        first = repair(site, last_seen_on_hv3(site.dump))
        assert first.repaired.rows["vms"][MOVED]["host"] == "hv3"
        assert first.locks("vms") == {MOVED: "its host is silent"}
        kb = int(old["ram_mb"]) * 1024
        assert used_memory(site) == used | {"hv1": used["hv1"] - kb, "hv3": used["hv3"] + kb}

        later = Site.of(map, None, scratch)
        back = last_seen_on_hv3(later.dump, "live", state="live", reason="", power="running")
        assert repair(later, back, first.holds).repaired.rows["vms"][MOVED] == old.but(host="hv3")


def test_it_keeps_the_dumps_host_where_the_report_may_not_be_the_last_word(dumped):
    map, dump = dumped
    with restored(map, dump) as scratch:
        reading = Site.of(map, dump, scratch).dump
    for doubt in (
        {"reason": "conflict"},
        {"reason": "moving"},
        {"reason": "unconfirmed"},
        {"disputed": "host"},
        {"power": "migrating-in"},
        {"power": "stopped"},
        {"from_backup": "host"},
        {"host_state": "live"},
    ):
        row = plan(last_seen_on_hv3(reading, **doubt), reading).rows["vms"][MOVED]
        assert (row["host"], row["locked"]) == ("hv1", "true"), doubt
