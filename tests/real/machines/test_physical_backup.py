"""Kolla's backups: compressed streams of mariadb-backup, a full one and its increments."""

import gzip
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rollcall.backup.openstack import convert
from rollcall.database.mysql.physical import write_dump
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput
from tests.openstack.samples import dump_text, read_table
from tests.real.lab.database import Database
from tests.real.lab.nodes import Node


@pytest.fixture(scope="module")
def backups(tmp_path_factory):
    folder, database = tmp_path_factory.mktemp("backups"), Database(Node("controller", 1))

    def back_up(name, option):
        command = ["mariadb-backup", "--no-defaults", "--backup", "--stream=xbstream", "--user=root", option]
        done = subprocess.run([*command, f"--socket={database.socket}"], capture_output=True, check=True, cwd=folder)
        (folder / name).write_bytes(gzip.compress(done.stdout, 1))
        return folder / name

    database.create()
    database.execute(dump_text())
    full = back_up("full.qp.xbc.xbs.gz", f"--extra-lsndir={folder}/base")
    database.execute("UPDATE nova.instances SET display_name = 'renamed' WHERE display_name = 'steady'")
    return full, back_up("incremental.qp.xbc.xbs.gz", f"--incremental-basedir={folder}/base")


def test_they_become_a_dump_that_only_its_owner_can_read(backups, tmp_path):
    out = tmp_path / "cloud.sql"
    subprocess.run([Path(sys.executable).with_name("rollcall"), "backup", "dump", *backups, "--out", out], check=True)
    convert([out], tmp_path / "tables")
    names = {vm["name"] for vm in read_table(tmp_path / "tables", "vms")}
    assert "renamed" in names and "steady" not in names and out.stat().st_mode & 0o077 == 0


def test_one_that_is_cut_off_or_lacks_its_base_gives_none(backups, tmp_path):
    full, increment = backups
    stream, cut = gzip.decompress(full.read_bytes()), tmp_path / "cut"
    between_files = stream[: stream.rindex(b"XBSTCK01", 0, stream.rindex(b"backup-my.cnf"))]
    for content in (full.read_bytes()[:-1000], between_files, increment.read_bytes(), b"SELECT 1;"):
        cut.write_bytes(content)
        with pytest.raises(BadInput, match="cut"):
            write_dump([cut], tmp_path / "cloud.sql")
    assert list(tmp_path.iterdir()) == [cut]


def backed_up(tmp_path, settings, *options):
    def install(data):
        subprocess.run(["mariadb-install-db", "--no-defaults", f"--datadir={data}", *settings], check=True)
        return settings

    with scratch_server(install) as server, (tmp_path / "full.xbs").open("wb") as stream:
        server.execute(["CREATE DATABASE k; CREATE TABLE k.t (n TEXT); INSERT INTO k.t VALUES ('ledger');"], "filling")
        server.execute(["SET GLOBAL innodb_flush_log_at_trx_commit = 1; FLUSH ENGINE LOGS;"], "flushing")
        command = ["mariadb-backup", *server.options, "--backup", "--stream=xbstream", *options]
        subprocess.run(command, stdout=stream, check=True, cwd=tmp_path)
    return tmp_path / "full.xbs"


def test_a_backup_is_opened_with_its_own_settings(tmp_path):
    settings = ["--innodb-data-file-path=ibdata1:20M;ibdata2:12M:autoextend", "--innodb-page-size=8k"]
    write_dump([backed_up(tmp_path, settings)], tmp_path / "k.sql")
    assert "'ledger'" in (tmp_path / "k.sql").read_text()


@pytest.mark.skipif(shutil.which("qpress") is not None, reason="it could be decompressed")
def test_a_compressed_backup_asks_for_qpress(tmp_path):
    with pytest.raises(BadInput, match="qpress"):
        write_dump([backed_up(tmp_path, [], "--compress")], tmp_path / "k.sql")
