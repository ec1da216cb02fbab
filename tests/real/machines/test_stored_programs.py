"""Dumps and backups with a site's own routines, events, views and sequences, and dumps that lack rows."""

import subprocess
from contextlib import contextmanager

import pytest

from rollcall.database.mysql import restoring
from rollcall.database.mysql.physical import write_dump
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput
from tests.real.machines.test_restore import dumped, piped

SITE = b"""
CREATE DATABASE site; USE site;
CREATE SEQUENCE numbers; DO NEXTVAL(numbers);
CREATE TABLE vms (id INT PRIMARY KEY, mb INT); INSERT INTO vms VALUES (1, 2048), (2, 4096);
CREATE FUNCTION gib(mb INT) RETURNS INT DETERMINISTIC RETURN mb DIV 1024;
CREATE PROCEDURE tidy() DELETE FROM vms WHERE mb = 0;
CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY DO CALL tidy();
CREATE VIEW billed AS SELECT gib(mb) AS size FROM vms;
CREATE TRIGGER doubles BEFORE INSERT ON vms FOR EACH ROW SET NEW.mb = NEW.mb * 2;
CREATE TRIGGER rounds BEFORE UPDATE ON vms FOR EACH ROW SET NEW.mb = gib(NEW.mb) * 1024;
"""
ALL = ("--routines", "--events", "--databases", "site")


@contextmanager
def whole_server():
    def install(data):
        subprocess.run(
            ["mariadb-install-db", "--no-defaults", f"--datadir={data}", "--skip-test-db"],
            capture_output=True,
            check=True,
        )

    with scratch_server(install) as server:
        yield server


@pytest.fixture(scope="module")
def shared_server():
    with whole_server() as server:
        yield server


@pytest.fixture
def server(shared_server):
    piped(shared_server, b"DROP DATABASE IF EXISTS site;" + SITE)
    return shared_server


def restored(server, dump, **options):
    piped(server, b"DROP DATABASE IF EXISTS site")
    restoring.restore([dump], server, 2, **options)
    return dumped(server, *ALL)


@pytest.mark.parametrize("options", [ALL, ("--routines", "--events", "--all-databases")], ids=["one", "all"])
def test_they_are_restored_as_they_were(server, tmp_path, options):
    (dump := tmp_path / "site.sql").write_bytes(dumped(server, *options))
    assert dumped(server, *ALL) == restored(server, dump)


def test_a_rehearsal_takes_the_tables_and_the_triggers_that_can_run(server, tmp_path):
    (dump := tmp_path / "site.sql").write_bytes(dumped(server, *ALL))
    with scratch_server() as scratch:
        scratch.restore(dump)
        use = "USE site; UPDATE vms SET mb = 1; INSERT INTO vms VALUES (3, 5); SELECT mb FROM vms"
        assert scratch.execute([use], "a repair").split() == ["mb", "1", "1", "10"]


def test_a_physical_backup_keeps_them_all_but_for_a_broken_view(server, tmp_path):
    before = dumped(server, *ALL)
    piped(server, b"USE site; CREATE TABLE t (n INT); CREATE VIEW stale AS SELECT n FROM t; DROP TABLE t")
    backup = ["mariadb-backup", *server.options, "--backup", f"--target-dir={tmp_path}/full"]
    subprocess.run(backup, capture_output=True, check=True)
    assert write_dump([tmp_path / "full"], tmp_path / "site.sql") == ["site.stale"]
    assert restored(server, tmp_path / "site.sql") == before


@pytest.mark.parametrize("option", ["--where=1 LIMIT 1", "--no-data", "--ignore-table-data=site.vms"])
def test_a_dump_that_lacks_rows_is_restored_only_on_request(server, tmp_path, option):
    (dump := tmp_path / "site.sql").write_bytes(dumped(server, option, *ALL))
    with pytest.raises(BadInput, match="rows"):
        restored(server, dump)
    assert b"CREATE TABLE `vms`" in restored(server, dump, unchecked=True)
