"""A map speaks for its application in a hand-back, on each engine."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from rollcall.cli.control_plane import choose
from rollcall.client import control_plane
from rollcall.maps.checks import speaking
from rollcall.maps.cloud import Reading, Row
from rollcall.maps.mapfile import read_map
from rollcall.maps.reading import restored
from rollcall.model.errors import BadInput, Refused
from tests.handback.served import Served
from tests.maps import servers

SCHEMA = """CREATE TABLE nodes (name varchar(50), state varchar(20), synced integer);
CREATE TABLE jobs (vm varchar(50));
INSERT INTO nodes VALUES ('hv00', 'up', 1), ('hv01', 'up', 0), ('hv02', 'broken', 1);
INSERT INTO jobs VALUES ('on-hv00');
"""
SECTIONS = """-- rollcall: read vms
SELECT vm FROM jobs;
-- rollcall: handback close
UPDATE nodes SET state = 'handback' WHERE state = 'up' AND name IN (SELECT host FROM rc_batch);
-- rollcall: handback open
UPDATE nodes SET state = 'up' WHERE state = 'handback' AND name IN (SELECT host FROM rc_batch);
-- rollcall: handback at-work
SELECT name FROM nodes;
-- rollcall: handback first-round
SELECT name FROM nodes JOIN rc_batch ON host = name WHERE synced = 1 AND within_s >= 0;
-- rollcall: handback asked
SELECT id FROM rc_changes c JOIN jobs j ON j.vm = c.vm WHERE kind = 'vms' AND how = 'changed' AND power = 'stopped';
"""


def written(folder, engine, sections):
    (path := folder / "panel.sql").write_text(f"-- rollcall: map 1 {engine}\n-- rollcall: database panel\n{sections}")
    return str(path)


@pytest.mark.parametrize("engine", servers.ENGINES)
def test_its_sections_steer_the_scheduler_end_a_watch_and_excuse_a_change(engine, tmp_path, monkeypatch):
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        server.must(SCHEMA)
        option, where = server.options
        reached = (Path(where), "", "") if option == "--defaults-file" else (None, "", str(where))
        desk = Served(3)
        monkeypatch.setattr(control_plane, "time", SimpleNamespace(monotonic=lambda: desk.now))
        desk.start_command(choose(written(tmp_path, engine, SECTIONS), "", *reached))
        desk.hand_back(control_plane="script", by_evidence=True, watch_s=7000)
        desk.work_until(lambda progress: progress.watch_left_s)
        desk.stop_vm("hv00")
        desk.work_until(lambda progress: "hv01" in progress.batch and progress.watch_left_s)
        desk.stop_vm("hv01")
        assert desk.finish().stop.evidence == ["hv01: vm on-hv01: power running -> stopped"]
        assert server.must("SELECT state FROM nodes ORDER BY name;").split() == ["up", "handback", "broken"]


@pytest.mark.parametrize(
    ("old", "new", "said"),
    [
        ("handback open", "handback reopen", "takes each of"),
        ("handback open", "handback close", "takes each of"),
        ("handback at-work", "check nodes", "no section `-- rollcall: handback at-work`"),
        ("SELECT name FROM nodes;", "SELECT 1; SELECT 2;", "exactly one query"),
        ("SELECT name FROM nodes;", "DROP TABLE nodes;", "may hold only"),
    ],
)
def test_a_map_that_cannot_is_refused_before_anything_is_released(tmp_path, old, new, said):
    with pytest.raises(BadInput, match=said):
        choose(written(tmp_path, "sqlite", SECTIONS.replace(old, new)), "", None, "", "")


@pytest.mark.parametrize("engine", servers.ENGINES)
def test_a_rehearsal_runs_each_section(engine, tmp_path):
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        server.must(SCHEMA)
        dump = server.dump(tmp_path / "dump.sql")
    map = read_map(Path(written(tmp_path, engine, SECTIONS)))
    with restored(map, dump) as scratch:
        speaking.check(map, scratch, Reading())
        for right, wrong, section in ("SET state = 'up'", "SET stat = 'up'", "open"), ("j.vm", "j.guest", "asked"):
            with pytest.raises(Refused, match=f"handback {section}"):
                speaking.check(
                    read_map(Path(written(tmp_path, engine, SECTIONS.replace(right, wrong)))), scratch, Reading()
                )


@pytest.mark.parametrize("engine", servers.ENGINES)
def test_a_rehearsal_finds_a_section_that_misleads(engine, tmp_path):
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        server.must(SCHEMA)
        dump = server.dump(tmp_path / "dump.sql")
    reading = Reading()
    reading.rows["hosts"] |= {name: Row(host=name) for name in ("hv00", "hv01")}

    def tried(right="", wrong=""):
        return speaking.check(
            read_map(Path(written(tmp_path, engine, SECTIONS.replace(right, wrong)))), scratch, reading
        )

    mistakes = [
        ("open", "'handback' AND name IN (SELECT host FROM rc_batch)", "'handback'"),
        ("close", "WHERE state = 'up' AND", "WHERE state = 'down' AND"),
        ("at-work", "SELECT name FROM nodes;", "SELECT synced FROM nodes;"),
        ("asked", "ON j.vm = c.vm", "ON 1 = 1"),
        ("first-round", "SELECT name FROM nodes JOIN", "SELECT synced FROM nodes JOIN"),
        *[("at-work", "SELECT name FROM nodes;", "SELECT synced FROM nodes WHERE synced > 9;")] * (engine != "sqlite"),
    ]
    with restored(read_map(Path(written(tmp_path, engine, SECTIONS))), dump) as scratch:
        assert not tried() and not tried("SELECT name FROM nodes;", "SELECT name FROM nodes WHERE synced > 9;")
        assert "changes no row" in tried("WHERE state = 'up' AND", "WHERE state = 'up' AND synced = 1 AND")[0]
        closing = SECTIONS[SECTIONS.index("-- rollcall: handback close") : SECTIONS.index("-- rollcall: handback open")]
        assert not tried(closing, "-- rollcall: never scheduler\n-- rollcall: handback close\nSELECT 1;\n")
        for section, right, wrong in mistakes:
            with pytest.raises(Refused, match=f"handback {section}.*: it"):
                tried(right, wrong)
        reading.rows["hosts"]["hv02"] = Row(host="hv02")
        with pytest.raises(Refused, match=r"handback close.*closes no host"):  # It changes one that was closed.
            tried("WHERE state = 'up' AND", "WHERE state = 'broken' AND")
