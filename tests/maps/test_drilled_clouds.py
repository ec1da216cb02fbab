"""A generated cloud, with conflicts, moves and a dark rack, repaired and then held against its machines."""

import re
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.maps.mapfile import read_map
from rollcall.maps.rehearsal import rehearse
from rollcall.maps.verified import write_verified
from tests.maps import servers
from tests.outsider.estate import read_table

SCHEMA = """
CREATE TABLE hosts (host text PRIMARY KEY, kind text, rack text);
CREATE TABLE subnets (subnet text PRIMARY KEY, network text, cidr text NOT NULL, closed boolean);
CREATE TABLE vms (vm text PRIMARY KEY, uuid text, host text REFERENCES hosts, name text, project text, vcpus int,
  ram_mb int, power text, locked boolean);
CREATE TABLE ports (port text PRIMARY KEY, vm text REFERENCES vms, network text, mac text);
CREATE TABLE ips (subnet text REFERENCES subnets, ip text, port text REFERENCES ports ON DELETE SET NULL, shared text);
CREATE UNIQUE INDEX once ON ips (subnet, ip) WHERE shared = 'false';
CREATE INDEX by_address ON ips (subnet, ip);
CREATE TABLE volumes (volume text PRIMARY KEY, host text, size_gb int, project text, multiattach text, path text,
  locked boolean);
CREATE TABLE attachments (volume text REFERENCES volumes, vm text REFERENCES vms, PRIMARY KEY (volume, vm));
"""
TABLES = ("hosts", "subnets", "vms", "ports", "ips", "volumes", "attachments")
READS = "".join(f"-- rollcall: read {table}\nSELECT * FROM {table};\n" for table in TABLES if table != "subnets")
MAP = f"""-- rollcall: map 1 sqlite
-- rollcall: writes hosts, subnets, vms, volumes
-- rollcall: deletes ports, ips, attachments
{READS}-- rollcall: read subnets
SELECT subnet, network, cidr FROM subnets;
-- rollcall: read withheld
SELECT subnet FROM subnets WHERE closed;
-- rollcall: repair all
INSERT INTO hosts SELECT host, kind, rack FROM rc_hosts;
INSERT INTO subnets SELECT subnet, network, cidr, false FROM rc_subnets;
INSERT OR REPLACE INTO vms SELECT vm, uuid, host, name, project, vcpus, ram_mb, power, locked FROM rc_vms;
DELETE FROM ports WHERE port IN (SELECT port FROM rc_ports WHERE action = 'remove');
INSERT INTO ports SELECT port, vm, network, mac FROM rc_ports WHERE action <> 'remove'
ON CONFLICT DO UPDATE SET vm = excluded.vm, network = excluded.network, mac = excluded.mac;
DELETE FROM ips WHERE (subnet, ip) IN (SELECT subnet, ip FROM rc_ips WHERE action = 'update');
INSERT INTO ips SELECT subnet, ip, port, iif(shared, 'true', 'false') FROM rc_ips;
INSERT OR REPLACE INTO volumes SELECT volume, host, size_gb, project, multiattach, path, locked FROM rc_volumes;
DELETE FROM attachments WHERE (volume, vm) IN (SELECT volume, vm FROM rc_attachments WHERE action = 'remove');
INSERT INTO attachments SELECT volume, vm FROM rc_attachments WHERE action = 'add';
UPDATE subnets SET closed = true WHERE subnet IN (SELECT subnet FROM rc_withheld);
"""


def load(backup, path):
    with closing(sqlite3.connect(path)) as database, database:
        database.executescript(SCHEMA)
        for table in TABLES:
            columns = [row[1] for row in database.execute(f"PRAGMA table_info({table})")]
            rows = ([row.get(name) or None for name in columns] for row in read_table(backup / f"{table}.csv"))
            database.executemany(f"INSERT OR IGNORE INTO {table} VALUES ({', '.join('?' * len(columns))})", rows)


@pytest.mark.parametrize("preset", ["small", "libvirt"])
def test_all_that_runs_is_recorded_or_held(preset, tmp_path):
    drill = ["drill", "--preset", preset, "--seed", "7", "--scale", "0.5", "--out", tmp_path]
    subprocess.run([sys.executable, "-m", "rollcall", *drill], check=True, capture_output=True)
    load(tmp_path / "estate/backup", dump := tmp_path / "dump.db")
    (tmp_path / "map.sql").write_text(MAP)
    map = read_map(tmp_path / "map.sql")
    assert rehearse(map, dump, None, None, None).shown
    _, counts = write_verified(map, dump, lambda: tmp_path / "export", tmp_path, Ed25519PrivateKey.generate())
    assert counts["vms added"] and counts["vms locked"]
    with servers.installed("sqlite"), servers.server("sqlite", dump) as server:
        server.must(tmp_path / "verified.sql")

    with closing(sqlite3.connect(dump)) as database:
        rows = {table: database.execute(f"SELECT * FROM {table}").fetchall() for table in TABLES}
    after, export = ({t: read_table(tmp_path / part / f"{t}.csv") for t in TABLES} for part in ("after", "export"))
    vms = {id: (host, locked) for vm, uuid, host, *_, locked in rows["vms"] for id in (vm, uuid)}
    dark = {host["host"] for host in export["hosts"] if host["state"] == "unknown"}
    for vm in after["vms"]:
        host, is_locked = vms.get(vm["vm"], (None, vm["host"] in dark))
        assert is_locked or host == vm["host"], vm
    running = {id for vm in after["vms"] for id in (vm["vm"],)}
    assert all(locked or {vm, uuid} & running or power == "stopped" for vm, uuid, *_, power, locked in rows["vms"])
    assert sum(bool(row[-1]) for row in rows["vms"]) < len(rows["vms"]) / 2, "most VMs must be usable"

    taken, closed = {(subnet, ip) for subnet, ip, *_ in rows["ips"]}, {row[0] for row in rows["subnets"] if row[-1]}
    known = {row[0] for row in rows["subnets"]} - closed
    assert not [ip for ip in after["ips"] if ip["subnet"] in known and (ip["subnet"], ip["ip"]) not in taken]
    holders = {(subnet, ip, port) for subnet, ip, port, _ in rows["ips"]}
    ports = {row[0] for row in rows["ports"]}
    live = [ip for ip in export["ips"] if ip["state"] == "live" and ip["port"] in ports]
    assert live and not [ip for ip in live if (ip["subnet"], ip["ip"], ip["port"]) not in holders]
    attached, held = set(rows["attachments"]), {row[0] for row in rows["volumes"] if row[-1]}
    for disk in (each for each in export["attachments"] if each["state"] in ("live", "unknown")):
        assert disk["volume"] in held or any(volume == disk["volume"] for volume, _ in attached), disk


def test_one_command_plays_the_panel_from_its_dump_to_its_next_vm(tmp_path):
    with servers.installed("sqlite"):
        done = subprocess.run(
            [sys.executable, "-m", "examples.panel.drill", tmp_path / "out"], capture_output=True, text=True
        )
    assert done.returncode == 0, done.stdout + done.stderr
    # A drill's agents remember an earlier store, of whose repairs no record is left. So the ids leap by millions.
    assert re.search(r"created server \d{8,}, with the address 10\.3\.0\.", done.stdout)
