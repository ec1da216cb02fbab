"""A database may be lost again before its next dump, after it has given out the ids that follow a repair's leap."""

import shutil
from pathlib import Path

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps import leaps
from rollcall.maps.cloud import Reading
from rollcall.maps.mapfile import Map
from rollcall.maps.numbering import number
from rollcall.maps.plan import Plan
from rollcall.model.errors import BadInput
from tests.maps import hosting, servers
from tests.outsider.cloud import Cloud, until


def with_a_new_store(cloud):
    for replica in cloud.replicas:
        cloud.kill(replica)
        shutil.rmtree(folder := cloud.site / f"replica-{replica}")
        shutil.copytree(cloud.folder / "unused" / folder.name, folder)
    cloud.start(*cloud.replicas)
    cloud.ready()
    until(lambda: cloud.read(0, "status")["highest_generation"])


@pytest.mark.parametrize("case", ["after the hand-back", "before it", "with no file", "with a new store too"])
def test_a_second_repair_of_the_same_dump_leaps_past_the_first(tmp_path, case):
    with servers.installed("sqlite"), servers.server("sqlite", tmp_path / "lost") as lost, Cloud(tmp_path) as cloud:
        story.first_day(app := Panel(lost.url))
        given = "--map", hosting.map_for("sqlite", tmp_path), "--dump", lost.dump(dump := tmp_path / "nightly.sql")
        shutil.copytree(cloud.site, tmp_path / "unused")
        cloud.start(*cloud.replicas)
        cloud.add_agents(story.machines(app), racks=story.HOSTS)
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        ids = []
        for name in ("first", "second"):
            if name == "second" and case == "with a new store too":
                with_a_new_store(cloud)
            if name == "first" or case != "before it":
                cloud.cli("rebuild", *given, "--roster", "roster/hosts.csv")
            cloud.cli("export", *given, "--out", name)
            (record,) = tmp_path.rglob(leaps.LEAPS)
            if case.startswith("with"):
                record.unlink()
            with servers.server("sqlite", tmp_path / f"{name}.db") as new:
                new.must(dump)
                new.must(tmp_path / name / "verified.sql")
                if case != "before it":
                    cloud.cli("handback", "--repair", name, "--watch", 0, *new.options)
                repaired = Panel(new.url)
                repaired.add_subnet("fresh", "10.3.0.0/28")
                server = story.create(repaired, 31, "hv1", "fresh")
                ids.append((server, repaired.add_volume(server, 1)))
    assert all(second >= first + 100_000 for first, second in zip(*ids, strict=True)), ids
    assert (ids[1][0] > 10**7) == (case == "with a new store too") and ids[0][0] < 10**6


@pytest.mark.parametrize(("recorded", "heard"), [(0, 0), (0, 7), (1_800_000_000, 1_800_000_000)])
def test_no_leap_is_blind_without_an_incident_that_no_record_has(recorded, heard):
    assert not leaps.blind({leaps.GENERATION: recorded}, heard, 1_900_000_000)


def test_each_blind_leap_goes_further_by_the_time_between_them():
    first, second = (leaps.blind({}, 1_800_000_000, 1_800_000_000 + days * 86_400)[leaps.BLIND] for days in (1, 3))
    assert second - first > 100_000


def test_a_counter_that_only_the_map_knows_leaps_further_too():
    class Counterless:
        counters = list

    map, reached, leapt = Map(Path("map.sql"), ""), {}, []
    for _ in range(3):
        numbering = number(map, Plan(), Reading(), Counterless, reached)
        reached = numbering.reached()
        leapt.append(numbering.leap)
    assert leapt == [100_000, 200_000, 300_000]


def test_the_file_keeps_the_furthest_leaps(tmp_path):
    leaps.record(path := tmp_path / leaps.LEAPS, {"a": 5, "b": 9})
    leaps.record(path, {"a": 6, "b": 2})
    assert leaps.read(path) == {"a": 6, "b": 9}


def test_a_damaged_record_is_named(tmp_path):
    (path := tmp_path / leaps.LEAPS).write_text("{")
    with pytest.raises(BadInput, match=leaps.LEAPS):
        leaps.read(path)
