"""Who may change the members at a replica that lags, and which members a restore on new machines has."""

import os
import shutil
import signal

from tests import live
from tests.outsider.cloud import Cloud, ask, until
from tests.outsider.small_cloud import setting_up
from tests.outsider.test_withdrawn_trust import replace_signing_key


def test_a_revoked_operator_changes_no_member_at_a_replica_whose_store_is_paused(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.cli("enroll", "client", "leaver", "--role", "operate", "--out", "leaver")
        cloud.start(*cloud.replicas)
        cloud.ready()
        lagging = ((leader := cloud.leader()) + 1) % 3
        connection = cloud.connect(lagging, "leaver")
        live.send(store := cloud.parts(lagging, "rollcall-store")[:1], signal.SIGSTOP)
        assert store
        cloud.cli("revoke", "--cert", "leaver/credentials/cert.pem", "--config", cloud.only(leader))
        assert ask(connection, "/v1/change-members", {"zones": {"0": "a"}})[0] in (0, 403, 503)
        connection.close()
        live.send(store, signal.SIGCONT)
        cloud.ready()
        assert cloud.write(leader, "change-members")["configuration"] == 0
        assert cloud.write(lagging, "change-members", zones={"0": "a"})["members"][0]["zone"] == "a"


def test_a_snapshot_and_the_authority_are_enough_after_replacements(tmp_path):
    with Cloud(tmp_path) as cloud, Cloud(_made(tmp_path / "ports")) as unused:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.cli("snapshot", "save", "saved")
        for old in (0, 1):
            cloud.cli("replicas", "replace", old, "--host", "127.0.0.1", "--port", unused.port + 10 * old)
            cloud.start(3 + old)
            cloud.cli("replicas", "wait")
        for number in range(5):
            cloud.kill(number)
            shutil.rmtree(cloud.site / f"replica-{number}")
        for number in (2, 3, 4):
            cloud.cli("enroll", "replica", number, "--out", home := cloud.site / f"replica-{number}")
            restore = "snapshot", "restore", "saved", "--config", home / "server.toml", "--accept-data-loss"
            if number == 2 and os.geteuid() == 0:
                os.chown(home / "credentials", 1234, -1)
                assert "belongs to user 1234" in cloud.cli(*restore, "--json", codes=(3,))
                os.chown(home / "credentials", 0, -1)
            cloud.cli(*restore)
        cloud.start(2, 3, 4)
        cloud.ready(2)
        assert until(lambda: cloud.get(2, "members")[1])["removed"] == [0, 1]


def test_a_copy_of_data_and_the_authority_are_enough_after_replacements(tmp_path):
    with Cloud(tmp_path) as cloud, Cloud(_made(tmp_path / "ports")) as unused:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.write(0, "decide", id="noted", what={"act": "revoke", "serials": ["abc"]}, why="before the copy")
        log = cloud.site / "replica-0/data/log"  # Its store may apply an entry that only the others have written.
        until(lambda: any(b"before the copy" in path.read_bytes() for path in log.glob("*.segment")))
        cloud.kill(0)
        shutil.copytree(log, tmp_path / "copy/log")
        cloud.start(0)
        cloud.ready()
        for old in (0, 1):
            cloud.cli("replicas", "replace", old, "--host", "127.0.0.1", "--port", unused.port + 10 * old)
            cloud.start(3 + old)
            cloud.cli("replicas", "wait")
        for number in range(5):
            cloud.kill(number)
            shutil.rmtree(cloud.site / f"replica-{number}")
        cloud.cli("snapshot", "save", "saved", "--from-data", tmp_path / "copy")
        for number in (2, 3, 4):
            cloud.cli("enroll", "replica", number, "--out", home := cloud.site / f"replica-{number}")
            cloud.cli("snapshot", "restore", "saved", "--config", home / "server.toml", "--accept-data-loss")
        cloud.start(2, 3, 4)
        cloud.ready(2)
        assert until(lambda: cloud.get(2, "members")[1])["removed"] == [0, 1]
        until(lambda: "before the copy" in str(cloud.get(2, "audit")[1]))


def _made(folder):
    folder.mkdir()
    return folder


def test_a_client_with_a_new_signing_key_learns_of_a_replica_that_was_added_before(tmp_path):
    with Cloud(tmp_path) as cloud, Cloud(_made(tmp_path / "ports")) as unused:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            cloud.cli("replicas", "add", "--spare", "--host", "127.0.0.1", "--port", unused.port)
            until(lambda: all(cloud.read(number, "directory") for number in cloud.replicas))
            replace_signing_key(cloud)
            cloud.cli("enroll", "client", "new", "--role", "read", "--out", "new")
        until(lambda: all(len(cloud.read(number, "directory")) == 2 for number in cloud.replicas))
        cloud.cli("audit", "--config", "new/client.toml")
        assert list(tmp_path.glob("new/credentials/directory/*.json"))
