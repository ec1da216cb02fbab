"""Each engine's dumps, in the forms that backup jobs leave them, and as untrusted code."""

import gzip
import os
import subprocess
import sys

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.database.engines import ENGINES
from rollcall.database.postgres import scratch as postgres
from rollcall.maps.draft import draft
from rollcall.maps.mapfile import read_map
from rollcall.maps.reading import restored
from rollcall.maps.repair import Site
from rollcall.model.errors import BadInput
from tests.maps import hosting, servers

EXTRAS = {
    "postgresql": """
        CREATE EXTENSION citext; CREATE SCHEMA other;
        CREATE TABLE other.t (a citext, b int GENERATED ALWAYS AS IDENTITY);
        CREATE FUNCTION twice(int) RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN $1 * 2 END; END;
        CREATE RULE r AS ON DELETE TO other.t DO ALSO (SELECT 1; SELECT 2);
        CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; GRANT SELECT ON servers TO postgres;
        ALTER TABLE plans ENABLE ROW LEVEL SECURITY; COMMENT ON TABLE plans IS 'a;
\\! b';""",
    "mariadb": "CREATE VIEW v AS SELECT 1 AS n; CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN n * 2;",
    "sqlite": "CREATE VIEW v AS SELECT 1 AS n; CREATE VIRTUAL TABLE words USING fts5(a); ANALYZE;",
}
FORMS = {
    "postgresql": ["-Fc", "-Ft", "--inserts", "--clean --create", "--clean --if-exists --encoding=UTF8"],
    "mariadb": ["--databases --add-drop-database", "--skip-extended-insert --hex-blob"],
    "mysql": ["--databases"],
    "sqlite": [],
}


@pytest.fixture(scope="module", params=servers.ENGINES)
def site(request, tmp_path_factory):
    engine, folder = request.param, tmp_path_factory.mktemp("dumps")
    with servers.installed(engine), servers.server(engine, folder / "db") as server:
        story.first_day(app := Panel(server.url))
        story.create(app, 25, "hv1", label=story.AWKWARD)
        server.must(EXTRAS.get(engine, EXTRAS["mariadb"]))
        yield engine, server, read_map(hosting.map_for(engine, folder)), server.dump(folder / "plain.sql")


def reading(map, dump):
    with restored(map, dump) as scratch:
        return Site.of(map, dump, scratch).dump


def test_every_form_reads_alike(site, tmp_path):
    engine, server, map, plain = site
    expected = reading(map, plain)
    assert len(expected.rows["vms"]) == 25 and expected.rows["vms"]["25"]["name"] == story.AWKWARD
    dumps = [server.dump(tmp_path / f"form{at}", *form.split()) for at, form in enumerate(FORMS[engine])]
    if engine == "sqlite":
        server.must(f".backup {tmp_path}/copy.db")
        dumps.append(tmp_path / "copy.db")
    if engine == "postgresql":
        subprocess.run([*server.dumper, "-Fd", "-f", tmp_path / "folder"], check=True)
        everything = [postgres.programs() / "pg_dumpall", "-d", server.url.replace("rollcall@", "postgres@")]
        subprocess.run([*everything, "-f", tmp_path / "all.sql"], check=True)
        dumps += [tmp_path / "folder", tmp_path / "all.sql"]
    dumps[0].write_bytes(gzip.compress(dumps[0].read_bytes()))
    for dump in dumps:
        assert reading(map, dump) == expected, dump


def test_a_dump_that_is_cut_off_is_refused(site, tmp_path):
    engine, server, map, plain = site
    text = plain.read_bytes()
    wholes = [server.dump(tmp_path / "custom", "-Fc").read_bytes()] if engine == "postgresql" else []
    wholes += [server.options[1].read_bytes()] if engine == "sqlite" else []
    cuts = [text[: text.index(b"shop 20")], text[: text.rindex(b"\nCREATE") + 1], gzip.compress(text)[:-20]]
    for content in (*cuts, *(whole[: len(whole) - 300] for whole in wholes)):
        (tmp_path / "cut").write_bytes(content)
        with pytest.raises(BadInput, match="cut off"):
            reading(map, tmp_path / "cut")


def test_a_dump_may_lack_the_rows_only_of_tables_that_the_map_does_not_name(site, tmp_path):
    engine, server, map, plain = site
    if not (option := {"postgresql": "--exclude-table-data=", "mariadb": "--ignore-table-data=panel."}.get(engine)):
        pytest.skip("its dumps have no such option")
    assert reading(map, server.dump(tmp_path / "dump", f"{option}events")) == reading(map, plain)
    with pytest.raises(BadInput, match="table volumes, but leaves out its rows"):
        reading(map, server.dump(tmp_path / "dump", f"{option}volumes"))


def test_a_dump_can_write_no_file_and_run_no_program(site, tmp_path_factory):
    engine, _, map, plain = site
    (folder := tmp_path_factory.mktemp("open")).chmod(0o777)
    target, text = folder / "written", plain.read_text()
    attempts = {
        "postgresql": [
            f"\\! touch {target}",
            f"SELECT 1 \\g {target}",
            f"COPY (SELECT 1) TO PROGRAM 'touch {target}';",
            f"RESET ROLE; SET SESSION AUTHORIZATION postgres; COPY (SELECT 1) TO '{target}';",
        ],
        "sqlite": [f".shell touch {target}", f"ATTACH '{target}' AS a; ", f"COMMIT;\nVACUUM INTO '{target}';\nBEGIN;"],
    }.get(engine, [f"/*!50000 SET GLOBAL general_log_file = '{target}' */;", f"SELECT 1 INTO OUTFILE '{target}';"])
    place = {"postgresql": "CREATE TABLE public.nodes", "sqlite": "CREATE TABLE nodes"}.get(
        engine, "CREATE TABLE `nodes`"
    )
    for attempt in attempts:
        (folder / "dump").write_text(text.replace(place, f"{attempt}\n{place}"))
        with pytest.raises(BadInput, match=r"command|superuser|denied|syntax error|not authorized"):
            reading(map, folder / "dump")
        assert not target.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_the_server_does_not_run_as_root(site):
    engine, *_, plain = site
    with ENGINES[engine].restored(plain, "", bool) as scratch:
        socket = scratch.environment.get("PGHOST") or scratch.environment.get("MYSQL_UNIX_PORT")
        assert engine == "sqlite" or os.stat(socket).st_uid != 0


def test_a_draft_is_a_map_that_names_what_its_author_must_know(site, tmp_path):
    engine, *_, plain = site
    (tmp_path / "draft.sql").write_text(text := "\n".join(draft(plain, "")))
    map = read_map(tmp_path / "draft.sql")
    assert (map.engine_name, map.reads["vms"].ids_from) == (engine, ("servers", "id"))
    assert "triggers: announce" in text and "cpu_shares int" in text and "deleted_at marks" in text
    done = subprocess.run([sys.executable, "-m", "rollcall", "map", "check", map.path, plain], capture_output=True)
    assert b"vms 25" in done.stdout, done.stderr
