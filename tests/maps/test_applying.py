"""A verified script on a PostgreSQL server that differs from the scratch server, applied by the owner of the tables."""

import subprocess

import pytest

from rollcall.database.applied import require_applied
from rollcall.maps.imagined import as_it_reads
from rollcall.maps.mapfile import read_map
from rollcall.maps.reading import restored
from rollcall.maps.repair import Site, repair
from tests.maps import servers

SCHEMA = """
CREATE SCHEMA app; CREATE TABLE app.guest (id text PRIMARY KEY, name text, held boolean);
INSERT INTO app.guest VALUES ('a', 'a', false), ('b', 'b', false);
"""
MAP = """-- rollcall: map 1 postgresql
-- rollcall: writes app.guest
-- rollcall: read vms
SELECT id AS vm, name, 'running' AS power, held AS locked FROM app.guest;
-- rollcall: repair VMs
UPDATE app.guest SET name = r.name, held = r.locked FROM rc_vms r WHERE id = r.vm;
"""
ROW_SECURITY = """
ALTER TABLE app.guest ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY reading ON app.guest FOR SELECT USING (true);
"""
HELD = "SELECT id FROM app.guest WHERE held"


@pytest.fixture
def server(tmp_path):
    with servers.installed("postgresql"), servers.server("postgresql", tmp_path / "db") as server:
        server.must(SCHEMA)
        yield server


def script_for(server, folder):
    """Returns the text and the stamp of a script that locks `a`, and gives `b` a name with a euro sign."""
    (folder / "map.sql").write_text(MAP)
    with restored(map := read_map(folder / "map.sql"), dump := server.dump(folder / "dump")) as scratch:
        evidence = as_it_reads((site := Site.of(map, dump, scratch)).dump)
        evidence.rows["vms"]["a"].update(state="unknown", reason="unreachable")
        evidence.rows["vms"]["b"].update(name="5 \N{EURO SIGN}")
        script = repair(site, evidence).script
    return "".join(script.text()), script.stamp


def test_forced_row_security_hides_no_row_from_a_step_and_stays_forced(server, tmp_path):
    server.must("ALTER TABLE app.guest ADD UNIQUE (name) DEFERRABLE INITIALLY DEFERRED")
    text, stamp = script_for(server, tmp_path)
    server.must(ROW_SECURITY)  # Only a superuser could dump the table now.
    server.must(text)
    require_applied(stamp, server.url, None)
    assert server.must(HELD) == "a\n"
    assert server.must("SELECT relname FROM pg_class WHERE relforcerowsecurity") == "guest\n"


def test_it_needs_no_right_to_the_public_schema(server, tmp_path):
    text, stamp = script_for(server, tmp_path)
    server.must("REVOKE CREATE ON SCHEMA public FROM pg_database_owner, CURRENT_USER, PUBLIC")
    assert b"permission denied" in server.apply("CREATE TABLE public.t ()").stderr
    server.must(text)
    require_applied(stamp, server.url, None)
    assert server.must(HELD) == "a\n"


def test_a_name_that_the_databases_encoding_lacks_does_not_stop_it(server, tmp_path):
    administer = [*server.client[:-1], server.url.replace("rollcall@", "postgres@"), "-c"]
    subprocess.run(
        [*administer, "CREATE DATABASE old OWNER rollcall ENCODING LATIN1 LOCALE 'C' TEMPLATE template0"], check=True
    )
    for command in (server.client, server.dumper):
        command[-1] = server.url.replace("/scratch?", "/old?")
    server.must(SCHEMA + "INSERT INTO app.guest VALUES ('c', chr(233), false);")  # The guard must know this too.
    server.must(script_for(server, tmp_path)[0])
    assert server.must("SELECT name FROM app.guest WHERE id = 'b' OR held ORDER BY id") == "a\n5 ?\n"
