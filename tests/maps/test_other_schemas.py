"""Schemas that differ from the example's need only a map too."""

import re
from pathlib import Path

import pytest

from examples.panel import story
from rollcall.maps.cloud import Row
from rollcall.maps.mapfile import read_map
from rollcall.maps.plan import Plan
from rollcall.maps.reading import prepared, restored
from rollcall.maps.rehearsal import rehearse
from rollcall.maps.repair import Site
from rollcall.maps.staging import mark_taken_names
from rollcall.model.errors import Refused
from tests.maps import servers
from tests.outsider.estate import random_id

PAGE = Path(__file__).parents[2] / "docs/own-database.md"

# UUIDs and PostgreSQL's own types, ranges for withholding, a stored function, and a name that ignores case.
NATIVE = """
CREATE EXTENSION citext; CREATE SCHEMA app; SET search_path = app, public;
CREATE TYPE status AS ENUM ('running', 'stopped', 'quarantined');
CREATE TABLE guest (id uuid PRIMARY KEY, name citext UNIQUE, host text NOT NULL, status status NOT NULL);
CREATE TABLE card (id uuid PRIMARY KEY, guest uuid REFERENCES guest DEFERRABLE INITIALLY DEFERRED, mac macaddr UNIQUE);
CREATE TABLE net (id smallserial PRIMARY KEY, range cidr);
CREATE TABLE lease (net smallint REFERENCES net, ip inet UNIQUE, card uuid REFERENCES card ON DELETE SET NULL);
CREATE TABLE fence (net smallint REFERENCES net, low inet, high inet);
CREATE FUNCTION put_guest(uuid, citext, text, status) RETURNS void LANGUAGE sql AS
  'INSERT INTO app.guest VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET name = $2, host = $3, status = $4';
INSERT INTO net (range) VALUES ('2001:db8::/64');
INSERT INTO guest SELECT md5(n::text)::uuid, 'Guest' || n, 'hv' || n % 2, 'running' FROM generate_series(10, 22) n;
INSERT INTO card SELECT md5('c' || n)::uuid, md5(n::text)::uuid, ('02000000' || '00' || n)::macaddr
  FROM generate_series(10, 22) n;
INSERT INTO lease SELECT 1, ('2001:db8::' || n || '/64')::inet, md5('c' || n)::uuid FROM generate_series(10, 22) n;
"""
NATIVE_MAP = """-- rollcall: map 1 postgresql
-- rollcall: writes app.guest, app.net, app.lease, app.fence
-- rollcall: deletes app.card
-- rollcall: prelude
SET search_path = app, public;
-- rollcall: read vms
SELECT id AS vm, name, host, nullif(status, 'quarantined') AS power, status = 'quarantined' AS locked FROM guest;
-- rollcall: read ports
SELECT id AS port, guest AS vm, mac FROM card;
-- rollcall: read subnets, ids from app.net.id
SELECT id AS subnet, range AS cidr FROM net;
-- rollcall: read ips
SELECT net AS subnet, ip, card AS port FROM lease;
-- rollcall: read withheld
SELECT net AS subnet, low AS first_ip, high AS last_ip FROM fence;
-- rollcall: repair all
INSERT INTO net SELECT subnet, cidr::cidr FROM rc_subnets;
DELETE FROM card WHERE id IN (SELECT port FROM rc_ports WHERE action = 'remove');
INSERT INTO card SELECT port, vm, mac FROM rc_ports WHERE action = 'add';
SELECT put_guest(vm, (CASE WHEN name_taken THEN vm::text ELSE name END)::citext, host,
  (CASE WHEN locked OR power = 'paused' THEN 'quarantined' ELSE power END)::status) FROM rc_vms;
INSERT INTO lease SELECT subnet, ip, port FROM rc_ips ON CONFLICT (ip) DO UPDATE SET card = excluded.card;
INSERT INTO fence SELECT subnet, first_ip, last_ip FROM rc_withheld;
"""

# No UUID: the id is a part of the domain's name. A counter in a row, an old character set, and a stored procedure.
NUMBERED = """
CREATE TABLE vm (oid int PRIMARY KEY, name varchar(40) NOT NULL UNIQUE, host varchar(20), state int NOT NULL)
  CHARSET utf8mb3;
CREATE TABLE pool_control (tablename varchar(32) PRIMARY KEY, last_oid int);
CREATE TABLE kinds (id tinyint AUTO_INCREMENT PRIMARY KEY);
INSERT INTO vm SELECT seq, CONCAT('vm', seq), CONCAT('hv', seq % 2), 3 FROM seq_1_to_12;
INSERT INTO pool_control VALUES ('vm_pool', 40);
DELIMITER //
CREATE PROCEDURE bump(n int) BEGIN UPDATE pool_control SET last_oid = greatest(last_oid, n); END//
CREATE PROCEDURE careless(n int) BEGIN CALL bump(n); COMMIT; END//
"""
NUMBERED_MAP = """-- rollcall: map 1 mariadb
-- rollcall: writes vm, pool_control
-- rollcall: read vms, ids from pool_control.last_oid
SELECT oid AS vm, CONCAT('one-', oid) AS domain, name, host, state = 9 AS locked,
  ELT(state, 'stopped', 'paused', 'running') AS power FROM vm;
-- rollcall: repair VMs
UPDATE rc_vms SET vm = SUBSTR(domain, 5) WHERE action = 'add';
INSERT INTO vm SELECT vm, IF(name_taken, domain, LEFT(REGEXP_REPLACE(name, '[^ -~]', '?'), 40)), host,
  IF(locked, 9, FIELD(power, 'stopped', 'paused', 'running')) FROM rc_vms
ON DUPLICATE KEY UPDATE vm.name = VALUES(vm.name), vm.host = VALUES(vm.host), vm.state = VALUES(vm.state);
-- rollcall: repair the counter
CALL bump(COALESCE((SELECT last_vm FROM rc_leap), 0));
"""


def rehearsed(engine, schema, map, tmp_path):
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        server.must(schema)
        dump = server.dump(tmp_path / "dump")
    (tmp_path / "map.sql").write_text(map)
    return rehearse(read_map(tmp_path / "map.sql"), dump, None, None, None)


@pytest.mark.parametrize(
    ("engine", "schema", "map"),
    [("postgresql", NATIVE, NATIVE_MAP), ("mariadb", NUMBERED, NUMBERED_MAP)],
    ids=["native types", "ids in domains' names"],
)
def test_it_passes_with_every_kind_planted(engine, schema, map, tmp_path):
    passed = rehearsed(engine, schema, map, tmp_path)
    assert passed.shown and not any("Too few" in line for line in passed.unproven)


def test_a_procedure_that_commits_is_found(tmp_path):
    with pytest.raises(Refused, match=r"repair the counter.*no_commit"):
        rehearsed("mariadb", NUMBERED, NUMBERED_MAP.replace("CALL bump", "CALL careless"), tmp_path)


def test_the_manuals_own_map_passes(tmp_path):
    schema = """
        CREATE TABLE vps (id integer PRIMARY KEY AUTOINCREMENT, uuid text, node text, cores int, status text, mac text);
        CREATE TABLE pool (ip text PRIMARY KEY, taken boolean, vps_id integer REFERENCES vps);"""
    for n in range(1, 60):
        vm = f"INSERT INTO vps VALUES ({n}, '{random_id(str(n))}', 'hv{n % 2}', 1, 'on', '02:00:00:00:00:{n:02}');"
        schema += vm * (n < 13) + f"INSERT INTO pool VALUES ('192.0.2.{n}', {n < 13}, {n if n < 13 else 'NULL'});"
    passed = rehearsed(
        "sqlite", schema, "".join(re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)), tmp_path
    )
    assert passed.shown and passed.rows["vms"] == 12


@pytest.mark.parametrize("engine", servers.ENGINES)
def test_a_name_is_taken_by_the_columns_own_collation(engine, tmp_path):

    lax = {"postgresql": "citext", "sqlite": "text COLLATE nocase"}.get(engine, "varchar(9) CHARSET latin1")
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        server.must("CREATE EXTENSION citext;" * (engine == "postgresql"))
        server.must(f"CREATE TABLE t (id int, name {lax}); INSERT INTO t VALUES (1, 'web');")
        (path := tmp_path / "map").write_text(
            f"-- rollcall: map 1 {engine}\n-- rollcall: read vms\nSELECT id AS vm, name FROM t;"
        )
        plan, names = Plan(), ["WEB", "db", "DB", story.AWKWARD]
        plan.rows["vms"] = {name: Row(vm=name, name=name) for name in names}
        with restored(map := read_map(path), dump := server.dump(tmp_path / "dump")) as scratch:
            site = Site.of(map, dump, scratch)
            with prepared(map, scratch) as session:
                mark_taken_names(map, plan, site.dump, session)
    assert [name for name in names if plan.rows["vms"][name]["name_taken"]] == ["WEB", "DB"]
