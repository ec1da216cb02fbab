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
