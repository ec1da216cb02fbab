"""`rollcall backup merge` on a real server: what binary logs know reaches a repaired database that is in use."""

import json
import shutil

import pytest
from typer.testing import CliRunner

from rollcall.cli.backup import app
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.replayed import merge
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import write_repair
from tests.openstack import samples

KEYS = "INSERT INTO nova_api.key_pairs (user_id, name, public_key) VALUES"
DUMPED = f"""{KEYS} ('u', 'revoked', 'a'), ('u', 'rotated', 'b'), ('u', 'made again', 'c');
INSERT INTO nova.tags SELECT uuid, 'Old' FROM nova.instances WHERE display_name = 'steady';
UPDATE nova.instances SET locked = 1, locked_by = 'owner' WHERE display_name = 'holder';"""
# The repair stands for the rows that the lost database had gained.
LOGGED = rf"""DELETE FROM nova_api.key_pairs WHERE name <> 'rotated'; UPDATE nova_api.key_pairs SET public_key = 'B';
{KEYS} ('u', 'new', 'd'), ('u', 'taken', 'e');
UPDATE nova.tags SET tag = 'old';
UPDATE nova.instances SET locked = 0, locked_by = NULL WHERE display_name = 'holder';
UPDATE nova.instances SET locked = 1, locked_by = 'owner', user_data = 'c2VjcmV0' WHERE display_name = 'pioneer';
INSERT INTO nova.instance_metadata (instance_uuid, `key`, value, deleted)
    SELECT uuid, 'role', 'db', 0 FROM nova.instances WHERE display_name IN ('pioneer', 'diskless');
UPDATE nova.instance_extra JOIN nova.instances ON uuid = instance_uuid
    SET keypairs = 'its' WHERE display_name = 'pioneer';
UPDATE nova.instances SET display_name = 'o''b\\ é' WHERE display_name IN ('steady', 'mover');
UPDATE cinder.volumes SET display_name = 'newer' WHERE display_name LIKE 'recovered-%';
UPDATE cinder.volumes SET project_id = IF(display_name = 'newer', 'its', 'another'), user_id = 'u';
UPDATE neutron.networks SET name = 'named';
INSERT INTO neutron.quotas VALUES ('q', 'p', 'port', 7);
INSERT INTO cinder.quotas (project_id, resource, hard_limit, deleted) VALUES ('p', 'volumes', 8, 0), ('p', 'x', 1, 1);
INSERT INTO nova_api.quotas (project_id, resource, hard_limit) VALUES ('p', 'cores', -1);"""
SINCE = f"""{KEYS} ('u', 'taken', 'mine'); UPDATE nova_api.key_pairs SET public_key = 'mine' WHERE name = 'made again';
UPDATE cinder.volumes SET project_id = NULL, user_id = NULL WHERE display_name LIKE 'recovered-%';
UPDATE nova.instances SET display_name = 'Mover' WHERE display_name = 'mover';
UPDATE nova.instances SET deleted = id WHERE display_name = 'diskless';"""
UNDONE = """DELETE FROM nova_api.key_pairs WHERE name = 'new';
UPDATE nova.instances SET locked = 0, locked_by = NULL WHERE display_name = 'pioneer';"""
EXPECTED = {
    "project_id, user_id FROM cinder.volumes WHERE project_id IN ('its', 'another')": {("its", "u")},
    "name, public_key FROM nova_api.key_pairs": {
        ("rotated", "B"),
        ("made again", "mine"),
        ("new", "d"),
        ("taken", "mine"),
    },
    "tag FROM nova.tags": {("old",)},
    "display_name, user_data FROM nova.instances WHERE locked AND locked_by = 'owner'": {
        ("holder", None),
        ("pioneer", "c2VjcmV0"),
    },
    "display_name, value FROM nova.instance_metadata JOIN nova.instances ON uuid = instance_uuid": {("pioneer", "db")},
    "COUNT(*) FROM nova.instance_extra WHERE keypairs = 'its'": {(1,)},
    "display_name FROM nova.instances WHERE display_name IN ('steady', 'mover') OR display_name LIKE 'o''b_ _'": {
        ("o'b\\ é",),
        ("Mover",),
    },
    "display_name FROM cinder.volumes WHERE display_name RLIKE 'recovered|newer'": {("newer",)},
    "name FROM neutron.networks": {("named",)},
    "`limit`, c.hard_limit, n.hard_limit FROM neutron.quotas, cinder.quotas c, nova_api.quotas n": {(7, 8, -1)},
}


def test_it_brings_back_what_was_logged_and_keeps_what_customers_have_set_since(tmp_path):
    dump, replayed, out = tmp_path / "dump.sql", tmp_path / "replayed.sql", tmp_path / "merge.sql"
    with scratch_server() as lost, scratch_server() as live:
        lost.restore(samples.DUMP)
        lost.execute([DUMPED], "a change")
        shutil.copy(lost.dump(), dump)
        live.restore(dump)
        write_repair(samples.Export("complete", tmp_path / "export").folder, [dump], tmp_path / "repair")
        repair = IS_VERIFIED + (tmp_path / "repair/repair.sql").read_text()
        lost.execute([repair, LOGGED, "UPDATE nova.instances SET updated_at = '2100-01-01'"], "the logs")
        shutil.copy(lost.dump(), replayed)
        live.execute([repair, SINCE], "the recovery")
        done = CliRunner().invoke(app, ["merge", str(dump), "--replayed", str(replayed), "--out", str(out)])
        assert not done.exception and out.stat().st_mode & 0o777 == 0o600
        live.execute([out.read_text().rpartition("COMMIT;")[0]], "a merge that is cut off")
        live.execute([out.read_text()], "the merge")
        for query, rows in EXPECTED.items():
            columns, _, source = query.partition(" FROM ")
            assert {tuple(json.loads(row)) for (row,) in live.select([f"JSON_ARRAY({columns})"], source)} == rows
        live.execute([UNDONE], "second thoughts")
        before = live.dump("--skip-dump-date").read_bytes()
        live.execute([out.read_text()], "the merge again")
        assert live.dump("--skip-dump-date").read_bytes() == before
    assert merge([dump], [dump]).changes == []
    with pytest.raises(BadInput, match="older"):
        merge([replayed], [dump])


# Of keystone's and glance's tables, the columns that matter.
ACCESS = """CREATE DATABASE glance; USE glance;
CREATE TABLE images (id TEXT, visibility TEXT, status TEXT, deleted INT, deleted_at DATETIME);
CREATE TABLE image_members (id INT, deleted INT, deleted_at DATETIME);
INSERT INTO images VALUES ('hidden', 'public', 'active', 0, NULL), ('reshared', 'public', 'active', 0, NULL),
    ('uploaded', 'private', 'queued', 0, NULL);
INSERT INTO image_members VALUES (1, 0, NULL), (2, 0, NULL);
CREATE DATABASE keystone; USE keystone;
CREATE TABLE user (id TEXT, enabled INT); CREATE TABLE local_user (id INT, user_id TEXT);
CREATE TABLE password (local_user_id INT, created_at_int BIGINT, created_at DATETIME, password_hash TEXT,
    self_service INT, expires_at DATETIME, expires_at_int BIGINT);
CREATE TABLE revocation_event (user_id TEXT, issued_before DATETIME, revoked_at DATETIME);
CREATE TABLE application_credential (id TEXT); CREATE TABLE trust (id TEXT, deleted_at DATETIME);
INSERT INTO user VALUES ('left', 1), ('barred', 1), ('stays', 1);
INSERT INTO local_user VALUES (1, 'changed'), (2, 'hijacked'), (3, 'reset'), (4, 'same');
INSERT INTO password SELECT id, 10, NOW(), 'old', 0, NULL, NULL FROM local_user;
INSERT INTO application_credential VALUES ('revoked'), ('kept');
INSERT INTO trust VALUES ('ended', NULL), ('kept', NULL);"""
REVOKED = """USE glance; UPDATE images SET visibility = 'private',
    status = IF(id = 'reshared', 'deactivated', 'active');
INSERT INTO keystone.revocation_event VALUES ('logged out', NOW(), NOW());
UPDATE image_members SET deleted = id = 1;
USE keystone; DELETE FROM user WHERE id = 'left'; UPDATE user SET enabled = id <> 'barred';
INSERT INTO password SELECT id, 20, NOW(), 'logged', 1, NULL, NULL FROM local_user WHERE id < 4;
DELETE FROM application_credential WHERE id = 'revoked'; UPDATE trust SET deleted_at = NOW() WHERE id = 'ended';"""
SET_SINCE = """UPDATE glance.images SET visibility = 'shared' WHERE id = 'reshared';
INSERT INTO keystone.password VALUES (2, 30, NOW(), 'thief', 1, NULL, NULL), (3, 30, NOW(), 'admin', 0, NULL, NULL);"""
LATEST = "password WHERE (local_user_id, created_at_int) IN (SELECT local_user_id, MAX(created_at_int) FROM password"
LATEST += " GROUP BY local_user_id)"
LEFT = {
    ("CONCAT(local_user_id, password_hash)", LATEST): {"1logged", "2logged", "3admin", "4old"},
    ("user_id", "revocation_event"): {"changed", "hijacked", "logged out"},
    ("id", "user WHERE enabled"): {"stays"},
    ("id", "application_credential"): {"kept"},
    ("id", "trust WHERE deleted_at IS NULL"): {"kept"},
    ("CONCAT_WS(' ', id, visibility, status)", "glance.images"): {
        "hidden private active",
        "reshared shared deactivated",
        "uploaded private queued",
    },
    ("CONCAT(id)", "glance.image_members WHERE NOT deleted"): {"2"},
}


def test_what_was_revoked_in_keystone_and_glance_is_revoked_again(tmp_path):
    dump, replayed, gap = (tmp_path / f"{name}.sql" for name in ("dump", "replayed", "gap"))
    with scratch_server() as server:
        server.restore(samples.DUMP)
        server.execute([ACCESS], "the dumped cloud")
        shutil.copy(server.dump(), dump)
        server.execute([REVOKED], "the logs")
        shutil.copy(server.dump(), replayed)
        shutil.copy(server.dump("--ignore-table=keystone.trust"), gap)
        server.execute(["DROP DATABASE keystone; DROP DATABASE glance;", ACCESS, SET_SINCE], "the recovery")
        server.execute([f"{line}\n" for line in merge([dump], [replayed]).script()], "the merge")
        for (column, source), values in LEFT.items():
            assert {value for (value,) in server.select([column], source, "keystone")} == values
    assert merge([samples.DUMP], [replayed]).unrevoked == ["keystone", "glance"]
    for pair, words in (((replayed, dump), "older"), ((dump, gap), "lacks the table trust")):
        with pytest.raises(BadInput, match=words):
            merge(*([each] for each in pair))
