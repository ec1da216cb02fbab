"""`rollcall backup restore` into a real server gives what `mariadb < DUMP` gives, and replaces nothing."""

import gzip
import json
import re
import shlex
import subprocess
import sys

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.database.mysql import aside, confined, parts, restoring
from rollcall.database.mysql.client import Server
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput, Refused
from rollcall.openstack.repair.steps import write_repair
from rollcall.openstack.verify import side_by_side, steps
from tests.maps.servers import installed
from tests.openstack import samples, tenants

AWKWARD = r"""
CREATE DATABASE `a``b c` CHARACTER SET latin1; USE `a``b c`;
CREATE TABLE z_parent (id INT PRIMARY KEY AUTO_INCREMENT, at TIMESTAMP, text TEXT CHARSET utf8mb4, bytes BLOB);
CREATE TABLE child (parent INT REFERENCES z_parent (id), name VARCHAR(9) UNIQUE);
CREATE TABLE tally (n INT) ENGINE MyISAM;
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
INSERT INTO z_parent SELECT seq, '2027-01-01',
    'o\'b;\nUSE `x`;\r🙂 utf8mb4_0900_ai_ci', 0xff000d0a5c27 FROM seq_0_to_99;
INSERT INTO child SELECT seq, seq FROM seq_0_to_99;
CREATE DEFINER = root@localhost VIEW a_view AS SELECT COUNT(*) AS n FROM z_parent;
DELIMITER //
CREATE DEFINER = root@localhost TRIGGER counts AFTER INSERT ON child FOR EACH ROW BEGIN
INSERT INTO `tally` VALUES (1);
INSERT INTO `tally` VALUES (2);
END//
DELIMITER ;
CREATE DATABASE kept; CREATE TABLE kept.t (n INT); INSERT INTO kept.t VALUES (7);
"""


@pytest.fixture
def server():
    with scratch_server() as server:
        server.execute(["SET GLOBAL time_zone = '+05:00'"], "a zone")
        yield server


def piped(server, script):
    subprocess.run(["mariadb", *server.options, "--default-character-set=utf8mb4"], input=script, check=True)


def dumped(server, *options):
    command = ["mariadb-dump", *server.options, "--skip-dump-date", "--default-character-set=utf8mb4"]
    return subprocess.run([*command, *(options or ["--all-databases"])], capture_output=True, check=True).stdout


def command(server, *arguments):
    (login := server.folder / "my.cnf").write_text(
        f"[client]\nsocket={server.folder}/socket\n[mysql]\nforce\ntable\nskip-column-names\n"
    )
    words = [sys.executable, "-m", "rollcall", "backup", "restore", "--defaults-file", login, *arguments]
    return subprocess.run(words, capture_output=True, text=True)


@pytest.fixture(scope="module")
def awkward():
    with scratch_server() as server:
        piped(server, AWKWARD.encode())
        yield server


def test_the_command_restores_openstack_as_the_client_does_and_only_once(server):
    done = command(server, samples.DUMP, "--json")
    assert json.loads(done.stdout)["databases"] == ["nova_api", "nova", "nova_cell0", "placement", "neutron", "cinder"]
    with scratch_server() as other:
        piped(other, gzip.decompress(samples.DUMP.read_bytes()))
        assert dumped(server) == dumped(other)
    server.execute(["DROP DATABASE cinder; UPDATE nova.instances SET display_name = 'in use'"], "a change")
    before, again = dumped(server), command(server, samples.DUMP)
    assert again.returncode and "databases-exist" in again.stderr and dumped(server) == before


@pytest.mark.parametrize(
    "options",
    [
        "--net-buffer-length=4096 --add-drop-database",
        "--skip-extended-insert --no-autocommit --replace --skip-comments",
    ],
)
def test_rows_in_many_portions_keep_their_values_and_fire_no_trigger(awkward, server, options, tmp_path, monkeypatch):
    monkeypatch.setattr(parts, "PORTION_BYTES", 1000)
    (dump := tmp_path / "all.sql").write_bytes(dumped(awkward, "--all-databases", *options.split()))
    restoring.restore([dump], server, 8)
    ordered = "--all-databases", "--order-by-primary"
    assert dumped(server, *ordered) == dumped(awkward, *ordered)


def test_a_database_that_survived_is_left_alone_and_an_empty_one_is_filled(awkward, server, tmp_path):
    (dump := tmp_path / "all.sql").write_bytes(dumped(awkward))
    server.execute(["CREATE DATABASE kept; CREATE TABLE kept.t SELECT 8 AS n; CREATE DATABASE `a``b c`"], "a start")
    with pytest.raises(Refused) as refusal:
        restoring.restore([dump], server, 2)
    assert refusal.value.evidence == ["kept"]
    with pytest.raises(BadInput, match="no database nova"):
        restoring.restore([dump], server, 2, only=["nova", "a`b c"])
    assert restoring.restore([dump], server, 2, only=["a`b c"]) == restoring.Restored(["a`b c"], ["kept"])
    assert server.execute(["SELECT * FROM kept.t, `a``b c`.a_view"], "a query").split()[2:] == ["8", "100"]


def test_a_dump_of_one_database_goes_by_the_name_in_it(awkward, server, tmp_path):
    (dump := tmp_path / "monday.sql").write_bytes(dumped(awkward, "kept"))
    assert restoring.restore([dump], server, 2).databases == ["kept"]
    assert server.execute(["SELECT n FROM kept.t"], "a query").split() == ["n", "7"]


def test_the_old_servers_accounts_and_statistics_are_left_out(server, tmp_path):
    system = (
        "CREATE USER `u`@`%`;\n/*M!100005 CREATE ROLE 'r' */;\nGRANT `r` TO `u`@`%`;\nSET ROLE NONE;\n"
        "USE mysql;\nREPLACE INTO `innodb_table_stats` VALUES\n('k');\n"
    )
    (dump := tmp_path / "k.sql").write_text(f"{samples.OPENING}CREATE TABLE `t` (n INT);\n{system}{samples.CLOSING}")
    assert restoring.restore([dump], server, 2) == restoring.Restored(["k"], ["mysql"])


def test_nothing_is_loaded_of_a_dump_that_is_cut_off(server, tmp_path):
    (dump := tmp_path / "cut.sql").write_text(samples.dump_text().partition("-- Current Database: `cinder`")[0])
    with pytest.raises(BadInput, match="cut off"):
        restoring.restore([dump], server, 2)
    assert b"CREATE" not in dumped(server)


def test_a_restore_that_broke_off_takes_no_repair_and_says_how_to_begin_again(server, tmp_path):
    text = re.sub(r"(INSERT INTO `instance_id_mappings` VALUES\s\()", r"\g<1>0,", samples.dump_text())
    (dump := tmp_path / "bad.sql").write_text(text)
    with pytest.raises(BadInput, match=r"nova\.instance_id_mappings of .*bad\.sql fails"):
        restoring.restore([dump], server, 2)
    write_repair(samples.Export("complete", tmp_path / "export").folder, [dump], tmp_path / "out")
    repair = ["SET @rollcall_verified = 1;", (tmp_path / "out/repair.sql").read_text()]
    with pytest.raises(BadInput, match="the_restore_has_not_finished"):
        server.execute(repair, "the repair")
    with pytest.raises(Refused, match="has not finished") as refusal:
        restoring.restore([samples.DUMP], server, 2)
    server.execute(shlex.split(refusal.value.next_step.partition("mariadb -e")[2]), "the advice")
    restoring.restore([samples.DUMP], server, 2)
    server.execute(repair, "the repair")


def test_a_portion_that_gave_way_to_a_lock_is_loaded_again_once(awkward, server, tmp_path, monkeypatch):
    script, failed = parts.Parts.script, []

    def failing_once(self, portion):
        *rows, end = script(self, portion)
        failed.append(portion)
        return [*rows, end if len(failed) > 1 else "SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213;"]

    monkeypatch.setattr(parts.Parts, "script", failing_once)
    (dump := tmp_path / "kept.sql").write_bytes(dumped(awkward, "kept"))
    restoring.restore([dump], server, 2)
    assert server.execute(["SELECT n FROM kept.t"], "a query").split() == ["n", "7"] and len(failed) == 2


def test_what_is_loaded_aside_has_no_true_name_until_it_is_restored_and_then_is_the_same(server):
    assert not command(server, samples.DUMP, "--aside").returncode
    assert not re.search(rb"^USE `(?!rollcall_aside_)", dumped(server), re.MULTILINE)
    inserts = server.execute(["SHOW GLOBAL STATUS LIKE 'Com_insert'"], "a query")
    assert not command(server, samples.DUMP, "--aside").returncode
    assert not command(server, samples.DUMP).returncode
    assert server.execute(["SHOW GLOBAL STATUS LIKE 'Com_insert'"], "a query") == inserts
    with scratch_server() as other:
        piped(other, gzip.decompress(samples.DUMP.read_bytes()))
        assert dumped(server) == dumped(other)


@pytest.mark.parametrize(
    ("meanwhile", "later", "refusal"),
    [
        ("", b"(8)", "other dumps"),
        ("DROP TABLE rollcall_aside_kept.t", b"(7)", "tables have changed"),
        ("CREATE DATABASE kept; CREATE TABLE kept.u (n INT)", b"(7)", "already holds"),
    ],
)
def test_nothing_is_moved_into_place_unless_it_is_the_dump_and_there_is_room(
    awkward, server, tmp_path, meanwhile, later, refusal
):
    (dump := tmp_path / "kept.sql").write_bytes(dumped(awkward, "kept"))
    aside.load_aside([dump], server, 2)
    server.execute([meanwhile], "a change")
    dump.write_bytes(dump.read_bytes().replace(b"(7)", later))
    before = dumped(server)
    with pytest.raises(Refused, match=refusal):
        aside.move_into_place([dump], server)
    assert dumped(server) == before


def test_each_nights_load_aside_replaces_the_last(awkward, server, tmp_path):
    (dump := tmp_path / "kept.sql").write_bytes(dumped(awkward, "kept"))
    aside.load_aside([dump], server, 2)
    dump.write_bytes(dump.read_bytes().replace(b"(7)", b"(8)"))
    aside.load_aside([dump], server, 2)
    aside.move_into_place([dump], server)
    assert server.execute(["SELECT n FROM kept.t"], "a query").split() == ["n", "8"]


def test_a_load_aside_that_broke_off_is_not_moved_and_says_how_to_begin_again(awkward, server, tmp_path):
    (dump := tmp_path / "kept.sql").write_bytes(dumped(awkward, "kept").replace(b"(7)", b"(7,7)"))
    with pytest.raises(BadInput, match="fails"):
        aside.load_aside([dump], server, 2)
    with pytest.raises(Refused, match="has not finished") as refusal:
        aside.move_into_place([dump], server)
    with pytest.raises(Refused, match="has not finished"):  # It may still be running.
        aside.load_aside([dump], server, 2)
    server.execute(shlex.split(refusal.value.next_step.partition("mariadb -e")[2]), "the advice")
    assert aside.move_into_place([dump], server) is None


def test_a_dump_with_a_view_or_trigger_is_not_loaded_aside(awkward, server, tmp_path):
    (dump := tmp_path / "all.sql").write_bytes(dumped(awkward))
    with pytest.raises(BadInput, match="only tables"):
        aside.load_aside([dump], server, 2)
    assert b"CREATE" not in dumped(server)


def small_dump(tmp_path, statements):
    (dump := tmp_path / "monday.sql").write_text(f"{samples.OPENING}{statements}{samples.CLOSING}")
    return dump


def test_gtids_and_a_stray_folder_do_not_keep_a_dump_from_being_loaded_aside(server, tmp_path):
    dump = small_dump(
        tmp_path,
        "SET @MYSQLDUMP_TEMP_LOG_BIN = @@SESSION.SQL_LOG_BIN;\nSET @@SESSION.SQL_LOG_BIN= 0;\n"
        "CREATE DATABASE `#mysql50#lost+found`;\nUSE `#mysql50#lost+found`;\n"
        "CREATE DATABASE `k`;\nUSE `k`;\nCREATE TABLE `t` (n INT);\nINSERT INTO `t` VALUES (7);\n"
        "SET @@SESSION.SQL_LOG_BIN = @MYSQLDUMP_TEMP_LOG_BIN;\n",
    )
    assert aside.load_aside([dump], server, 2) == restoring.Restored(["k"], ["#mysql50#lost+found"])
    assert aside.move_into_place([dump], server).databases == ["k"]


def test_a_collation_that_the_server_lacks_gives_way_to_one_that_keeps_values_apart(server, tmp_path):
    table = "CREATE TABLE `t` (n VARCHAR(9) PRIMARY KEY) CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;\n"
    dump = small_dump(tmp_path, f"{table}INSERT INTO `t` VALUES ('a 🔴'),('a 🟢'),('b'),('b ');\n")
    assert restoring.restore([dump], server, 2).collations == {"utf8mb4_0900_ai_ci": "utf8mb4_unicode_520_nopad_ci"}


@pytest.fixture(scope="module")
def repair(tmp_path_factory):
    """Of a cloud with a silent host, and mended. Some texts look like the names of tables."""
    folder = tmp_path_factory.mktemp("repair")
    cloud = tenants.Tenants(folder / "export")
    cloud.save()
    cloud.darken("hv2")
    write_repair(cloud.folder, [tenants.DUMP], folder / "out", northbound=cloud.copy)
    script = (folder / "out/repair.sql").read_text()
    assert "'Recovered by Rollcall'" in script
    (folder / "out/repair.sql").write_text(script.replace("'Recovered by Rollcall'", r"'o''b \\`nova`.`x`'"))
    (folder / "mend").write_text(
        "use neutron; -- it's nova.x\nUPDATE networks SET name = 'o\\'b `nova`.`x` nova.x';\n"
        'UPDATE nova . instances SET display_name = "nova.x"; /* it\'s */ UPDATE `cinder`.volumes SET display_name = 1'
    )
    steps.verify(
        cloud.folder, [tenants.DUMP], folder / "out", Ed25519PrivateKey.generate(), cloud.copy, folder / "mend"
    )
    return folder / "out"


def timeless(server):
    return re.sub(rb"'\d{4}-\d\d-\d\d \d\d:\d\d:\d\d'| AUTO_INCREMENT=\d{1,5}\b", b"", dumped(server))


@pytest.fixture(scope="module")
def repaired(repair):
    with scratch_server() as other:
        other.restore(tenants.DUMP)
        piped(other, (repair / "verified.sql").read_bytes())
        return timeless(other)


@pytest.mark.parametrize("before", ["nothing", "the load aside", "nova has survived"])
def test_a_restore_with_a_repair_gives_what_its_one_transaction_gives(server, repair, repaired, before):
    options = []
    if before == "the load aside":
        assert not command(server, tenants.DUMP, "--aside").returncode
    elif before == "nova has survived":
        restoring.restore([tenants.DUMP], server, 2, only=["nova"])
        options = [f"--only={name}" for name in ("nova_api", "nova_cell0", "placement", "neutron", "cinder")]
    done = command(server, tenants.DUMP, "--repair", repair, *options)
    assert not done.returncode, done.stderr
    assert timeless(server) == repaired


def count_of(server, statement):
    return int(server.execute([f"SHOW GLOBAL STATUS LIKE 'Com_{statement}'"], "a query").split()[-1])


def test_a_script_that_was_applied_ahead_needs_only_its_rest(server, repair, repaired):
    for _ in range(2):
        done = command(server, tenants.DUMP, "--aside", "--repair", repair)
        assert not done.returncode, done.stderr
    assert not re.search(rb"^USE `(?!rollcall_aside_)", dumped(server), re.MULTILINE)
    inserts = count_of(server, "insert")
    assert not command(server, tenants.DUMP, "--repair", repair).returncode
    assert timeless(server) == repaired and count_of(server, "insert") == inserts + 1  # The stamp.


@pytest.mark.parametrize("then", ["the verified repair", "the dump alone"])
@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("o''b", "o''c"),
        ("\nCOMMIT;", "\nDELETE FROM `cinder`.`volume_attachment`;\nCOMMIT;"),
        ("\nCOMMIT;", "\nUPDATE `cinder`.`none` SET n = 1 WHERE n = 0;\nCOMMIT;"),
    ],
)
def test_no_script_that_was_applied_ahead_gets_the_true_names_unless_it_is_verified(
    server, repair, repaired, tmp_path, old, new, then
):
    (tmp_path / "repair.sql").write_text((repair / "repair.sql").read_text().replace(old, new))
    assert bool(command(server, tenants.DUMP, "--aside", "--repair", tmp_path).returncode) == ("none" in new)
    assert aside.changed_ahead(server)
    if then == "the verified repair":
        assert not command(server, tenants.DUMP, "--repair", repair).returncode and timeless(server) == repaired
    else:
        assert not command(server, tenants.DUMP).returncode
        with scratch_server() as other:
            other.restore(tenants.DUMP)
            assert dumped(server) == dumped(other)


def test_an_update_of_every_row_goes_in_slices_and_each_row_is_in_one(server, repair, repaired, monkeypatch):
    monkeypatch.setattr(side_by_side, "_ROWS_PER_SLICE", 2)
    server.restore(tenants.DUMP)
    cut = side_by_side.SideBySide((repair / "verified.sql").read_text(), "the repair")
    cut.check(server)
    cut.apply(server)
    assert timeless(server) == repaired


def test_a_dump_with_a_view_is_repaired_in_place(server, repair, tmp_path):
    server.restore(tenants.DUMP)
    server.execute(["CREATE DEFINER = root@localhost VIEW nova.few AS SELECT 1 AS n"], "a view")
    (dump := tmp_path / "view.sql").write_bytes(dumped(server, "--all-databases", "--dump-date"))
    with scratch_server() as other:
        assert not command(other, dump, "--repair", repair).returncode
        assert b"rollcall-repair-" in dumped(other)


def test_half_a_repair_never_gets_the_true_names(server, repair, repaired, tmp_path):
    aside.load_aside([tenants.DUMP], server, 2)
    script = (repair / "verified.sql").read_text()
    (tmp_path / "verified.sql").write_text(script.replace("COUNT(*) = ", "COUNT(*) = 1 + "))
    loaded = dumped(server)
    assert "is_not_the_one_in_the_dump" in command(server, tenants.DUMP, "--repair", tmp_path).stderr
    (tmp_path / "verified.sql").write_text(script[: len(script) // 2])
    assert "cut off" in command(server, tenants.DUMP, "--repair", tmp_path).stderr and dumped(server) == loaded
    (tmp_path / "verified.sql").write_text(script.replace("UPDATE `cinder`.volumes", "UPDATE `cinder`.none"))
    assert "doesn't exist" in command(server, tenants.DUMP, "--repair", tmp_path).stderr
    assert "has not finished" in command(server, tenants.DUMP, "--repair", repair).stderr
    with pytest.raises(Refused, match="has not finished") as refusal:
        aside.move_into_place([tenants.DUMP], server)
    assert not re.search(rb"^USE `(?!rollcall_aside_)", dumped(server), re.MULTILINE)
    server.execute(shlex.split(refusal.value.next_step.partition("mariadb -e")[2]), "the advice")
    assert not command(server, tenants.DUMP, "--repair", repair).returncode and timeless(server) == repaired


def test_a_mysql_that_requires_primary_keys_takes_a_table_that_has_none(tmp_path):
    dump = small_dump(tmp_path, "CREATE TABLE `t` (n INT);\nINSERT INTO `t` VALUES (7);\n")
    with installed("mysql"), confined.empty_database(confined.mysql(), "unused") as (made, _):
        root = Server(["--no-defaults", f"--socket={made.environment['MYSQL_UNIX_PORT']}", "-uroot"], "MySQL")
        root.execute(["SET GLOBAL sql_require_primary_key = ON"], "a setting")
        restoring.restore([dump], root, 2)
        assert root.execute(["SELECT * FROM monday.t"], "a query").split() == ["n", "7"]
