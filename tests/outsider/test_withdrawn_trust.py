"""What was revoked or stolen acts nowhere: not after a restore, nor on machines that are enrolled later."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollcall.common.net.pki import Authority
from rollcall.common.net.revocations import Revocations
from rollcall.model.signed import MOST_UNTRACED, family_of_token, is_agent_revoked, serial_in, untraced
from tests.outsider.cloud import Cloud, ask, slow, until
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, setting_up
from tests.outsider.test_upgrade import old, upgrade  # noqa: F401


def hand_out(cloud, *names):
    for number in cloud.replicas:
        cloud.kill(number)
        for name in names:
            shutil.copy(cloud.site / "authority" / name, cloud.site / f"replica-{number}/credentials")
    cloud.start(*cloud.replicas)
    cloud.ready()


def replace_signing_key(cloud):
    """By the manual's steps. The clients that had the old key are gone."""
    cloud.cli("enroll", "signing-key")
    hand_out(cloud, "operator.pub")
    cloud.cli("enroll", "client", "signer", "--role", "operate", "--signing-key", "--out", "signer")
    cloud.cli("epoch", "renew", "--config", "signer/client.toml")


def revocations_in(folder):
    return len(list(folder.glob("credentials/revocations/*.json")))


def test_after_a_restore_no_replica_answers_a_client_that_only_one_knew_to_be_revoked(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        leaver = json.loads(cloud.cli("enroll", "client", "leaver", "--role", "operate", "--out", "leaver", "--json"))
        cloud.cli("snapshot", "save", "saved")
        cloud.cli("revoke", "--cert", "leaver/credentials/cert.pem")
        listed = cloud.site / "replica-2/data/revoked"
        until(lambda: listed.exists() and leaver["serial"] in listed.read_text())
        for number in cloud.replicas:
            cloud.kill(number)
        for lost in ("replica-0/data", "replica-1/data", "replica-2/data/log"):
            shutil.rmtree(cloud.site / lost)
        for number in (0, *cloud.replicas):  # So the log that the cold start keeps is one that lacks the revocation.
            config = cloud.site / f"replica-{number}/server.toml"
            cloud.cli("snapshot", "restore", "saved", "--accept-data-loss", "--config", config)

        def first_verdict(replica, path, body=None):
            with contextlib.closing(cloud.connect(replica, "leaver")) as connection:
                return until(lambda: (status := ask(connection, path, body)[0]) not in (0, 429, 503) and status)

        calls = ("/v1/era",), ("/v1/decide", {"id": "theirs", "what": {"act": "revoke", "serials": ["a1"]}})
        cloud.start(*cloud.replicas)
        with ThreadPoolExecutor(4) as threads:
            verdicts = [threads.submit(first_verdict, number, *call) for number in (0, 1) for call in calls]
        assert [verdict.result() for verdict in verdicts] == [403] * 4
        cloud.ready()
        assert "Revoked a1" not in cloud.cli("audit", "--json")


def test_a_new_machine_knows_of_earlier_revocations_before_it_dials_even_with_a_new_signing_key(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
        cloud.cli("revoke", "a1")
        until(lambda: all(cloud.read(number, "revocations") for number in cloud.replicas))
        cloud.cli("enroll", "join", "--token-file", "token", "--host", "a", "--out", "a")
        cloud.cli("enroll", "agents", "--host", "b", "--out", ".")
        cloud.cli("enroll", "client", "c", "--role", "read", "--out", "c")
        cloud.cli("enroll", "gateway", "d", "--listen", "127.0.0.1:1", "--out", "d")
        assert [revocations_in(tmp_path / name) for name in "abcd"] == [1] * 4

        shutil.rmtree(cloud.site / "clients/operate/credentials/revocations")
        cloud.cli("rebuild")
        replace_signing_key(cloud)
        until(lambda: all(len(cloud.read(number, "revocations")) == 3 for number in cloud.replicas))
        shutil.rmtree(cloud.site / "clients/operate/credentials/revocations", ignore_errors=True)
        (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "e"))
        cloud.cli("enroll", "join", "--token-file", "token", "--host", "e", "--out", "e")
        assert revocations_in(tmp_path / "e") == 2  # One names the new key.
        assert Revocations(tmp_path / "e/credentials").serials == {"a1"}


def test_a_replaced_key_for_agents_vouches_for_nobody(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {}), "b": ("hypervisor", {})}, {}) as cloud:
        cloud.cli("enroll", "agents-key")
        hand_out(cloud, "ca.pem", "agents.pem", "agents.key")
        cloud.kill("a")
        (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
        cloud.cli("enroll", "join", "--token-file", "token", "--out", "agents/a")
        cloud.start_agent("a")
        wanted = [("a", "covered"), ("b", "silent")]
        until(lambda: [(each["host"], each["status"]) for each in cloud.read(0, "hosts")] == wanted)
        until(lambda: any("verify failed" in cloud.log(number) for number in cloud.replicas))
        assert not cloud.read(0, "hosts")[0].get("detail")


def statuses(cloud):
    return {each["host"]: each["status"] for each in cloud.read(0, "hosts")}


def join(cloud, host, token, source=None):
    cloud.cli("enroll", "join", "--token-file", token, "--host", host, "--out", f"agents/{host}", source=source)
    with (cloud.folder / f"agents/{host}/agent.toml").open("a") as file:
        file.write('kind = "switch"\nlegacy = []\nsources = [{ type = "exec", command = ["echo", "{}"] }]\n')


def test_a_certificate_ends_with_the_token_that_enrolled_it(tmp_path):
    hosts = {"open": "leaked", "later": "leaked", "spared": "spent", "other": "sound"}
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        for token in set(hosts.values()):
            (tmp_path / token).write_text(cloud.cli("enroll", "token", *(f"--host={host}" for host in hosts)))
        for host, token in hosts.items():
            join(cloud, host, token)
        cloud.start_agent("open")
        until(lambda: statuses(cloud) == {"open": "connected"})
        cloud.cli("revoke", "--token", "leaked")
        cloud.cli("revoke", "--token", "spent", "--keep-agents")
        for host in ("later", "spared", "other"):
            cloud.start_agent(host)
        until(lambda: "revoked" in cloud.log("later") and statuses(cloud).keys() >= {"spared", "other"})
        assert {host for host, status in statuses(cloud).items() if status == "connected"} == {"spared", "other"}
        assert "later" not in statuses(cloud)


@slow
@pytest.mark.parametrize("old", ["0.5.0"], indirect=True)
@pytest.mark.parametrize("named", ["certificate", "token"])
def test_a_certificate_of_the_last_release_can_be_revoked(tmp_path, old, named):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas, source=old)
            cloud.ready()
            (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "a", source=old))
            join(cloud, "a", "token", old)
            upgrade(cloud)
            cloud.cli(
                "revoke", *(("--token", "token") if named == "token" else ("--cert", "agents/a/credentials/cert.pem"))
            )
            cloud.start_agent("a")
            until(lambda: "revoked" in cloud.log("a") or statuses(cloud))
        assert not statuses(cloud)
        cloud.kill("a")
        shutil.rmtree(tmp_path / "agents/a")
        (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "a"))
        join(cloud, "a", "token")
        cloud.start_agent("a")
        until(lambda: statuses(cloud) == {"a": "connected"})


@pytest.mark.parametrize("others", [0, MOST_UNTRACED])
def test_an_old_token_ends_every_certificate_that_it_may_have_enrolled(tmp_path, others):
    revoked = {*untraced(["a", *map(str, range(others))])}
    like_a_family = "1" + "7" * 38  # One old serial in 128 has this form.
    assert all(is_agent_revoked("a", serial, revoked) for serial in ("5" * 40, like_a_family))
    assert is_agent_revoked("b", "5" * 40, revoked) == bool(others)
    by_hand = Authority.create().issue(tmp_path, "agent", "a").serial
    by_token = f"{serial_in(family_of_token('abc'), 7):x}"
    assert not any(is_agent_revoked("a", serial, revoked) for serial in (by_hand, by_token))


def test_a_host_gives_up_the_old_signing_key_by_itself_even_if_it_missed_two_changes(tmp_path):
    with rebuilt(tmp_path, {"away": ("hypervisor", {}), "here": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        cloud.silence("away")
        replace_signing_key(cloud)
        shutil.rmtree(tmp_path / "signer")
        replace_signing_key(cloud)
        cloud.start_agent("away")
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("epoch", "advance", "--config", "signer/client.toml")
        until(lambda: cloud.hosts_are("covered"))
        assert [provision(cloud, host=host)["outcome"] for host in ("away", "here")] == ["created"] * 2


def test_the_signing_key_is_replaced_in_a_store_that_has_nothing_to_sign(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        replace_signing_key(cloud)
        assert "Signed anew 1 " in (tmp_path / "cli.out").read_text()  # The root's word on the new key.
        until(lambda: all(cloud.read(number, "revocations") for number in cloud.replicas))
        assert "nothing to" in cloud.cli("epoch", "renew", "--config", "signer/client.toml")
        cloud.cli("epoch", "renew", codes=(4,))  # That client has the old key.
        cloud.cli("epoch", "advance", "--config", "signer/client.toml", codes=(3,))
