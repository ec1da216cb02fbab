import json
import stat
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from rollcall.client.enrolment import make_token, read_token
from rollcall.common import config
from rollcall.common.net import pki
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import Forbidden, Unavailable
from rollcall.model.signed import Revocation, sign
from rollcall.replica.server import enrolment
from tests.api.scripted import eventually


@pytest.fixture
def token(replicas, cli):
    listener = replicas.run(enrolment.serve(replicas.configs[1], replicas.links[1]))  # The other two are down.
    text = cli("enroll token --host h1 --host operate/x").out
    Path("token").write_text(text)
    yield text
    replicas.run(listener.close())


@pytest.mark.parametrize("host", ["h1", "operate/x"])
def test_a_token_gives_an_agents_certificate_that_replicas_accept(replicas, cli, token, host):
    assert cli(f"enroll join --token-file token --out agent --host {host}").code == 0
    agent = config.load(Path("agent/agent.toml"), config.AgentConfig)
    assert (agent.host, agent.gateways) == (host, [each.agents for each in replicas.site.replicas])
    assert replicas.ask("GET", "/v1/status", connection=replicas.connection(agent.credentials))[0].status == 403
    assert eventually(lambda: replicas.services[0].refusals)[0][0] == f"agent/{host}"


def test_joining_again_keeps_the_agents_settings(cli, token):
    def join(options):
        assert cli(f"enroll join --token-file token --out agent {options}").code == 0
        return pki.identity(pki.load_certificate(Path("agent/credentials/cert.pem")))

    first = join("--host h1")
    Path("agent/agent.toml").write_text(edited := Path("agent/agent.toml").read_text() + "# mine\n")
    second = join("")
    assert second.name == "h1" and second.serial != first.serial
    assert Path("agent/agent.toml").read_text() == edited


@pytest.mark.parametrize(
    ("change", "signer", "code", "cause"),
    [
        ({"hosts": ["h2"]}, "operator", 4, "wrong-host"),
        ({"hosts": []}, "operator", 4, "wrong-host"),
        ({"expires_at": time.time() - 1}, "operator", 4, "expired-token"),
        ({"hosts": []}, "stranger", 4, "bad-token"),
        ({"root": pki.Authority.create("other").root.pem.decode()}, "operator", 5, "certificate verify failed"),
    ],
    ids=["another host", "no host", "expired", "forged", "another CA"],
)
def test_a_bad_token_gives_nothing(replicas, cli, token, change, signer, code, cause):
    authority = replicas.site.authority if signer == "operator" else pki.Authority.create()
    ticket = msgspec.structs.replace(read_token(token, None), **change)
    Path("token").write_text(make_token(ticket, authority.operator_key))
    ran = cli("enroll join --token-file token --out agent --host h1")
    assert ran.code == code and cause in ran.err and not Path("agent").exists()


def test_a_replica_whose_clock_is_ahead_does_not_end_an_enrolment(replicas, cli, token, monkeypatch):
    """The ticket names the one replica twice, and its clock is ahead when it is first asked."""
    ticket, asked = read_token(token, None), []
    ticket = msgspec.structs.replace(ticket, servers=[ticket.servers[1]] * 2)
    Path("token").write_text(make_token(ticket, replicas.site.authority.operator_key))

    def judge(*arguments):
        asked.append(arguments)
        if len(asked) == 1:
            raise Forbidden("the join token has expired", code="expired-token")
        return read_token(*arguments)

    monkeypatch.setattr(enrolment, "read_token", judge)
    assert cli("enroll join --token-file token --out agent --host h1").code == 0


def test_a_replica_whose_clock_is_far_behind_enrols_nobody(cli, token, monkeypatch):
    monkeypatch.setattr(enrolment, "time", SimpleNamespace(time=lambda: 0.0))
    ran = cli("enroll join --token-file token --out agent --host h1")
    assert ran.code == 5 and "clock is behind" in ran.err and not Path("agent").exists()


def test_a_token_is_not_sent_to_a_replica_that_was_revoked_before_it_was_made(replicas, cli, token):
    serial = pki.identity(pki.load_certificate(replicas.configs[1].credentials / "cert.pem")).serial
    key = replicas.site.authority.operator_key
    ticket = msgspec.structs.replace(read_token(token, None), revocations=[sign(Revocation([serial]), key)])
    Path("token").write_text(make_token(ticket, key))
    assert "is revoked" in cli("enroll join --token-file token --out agent --host h1").err


def test_a_cut_off_token_is_named_as_such(cli, token):
    Path("token").write_text(token[:200])
    assert "not a whole join token" in cli("enroll join --token-file token --out agent").err


def test_offline_folders_stay_inside_out_whatever_the_host_is_called(cli):
    Path("hosts.csv").write_text("host,kind\n..,hypervisor\n../up,switch\nh.example,storage\n")
    issued = json.loads(cli("enroll agents --roster hosts.csv --out agents --json").out)
    assert {each["name"] for each in issued} == {"..", "../up", "h.example"}
    assert len(list(Path("agents").glob("*/agent.toml"))) == 3


def test_a_new_client_has_its_role_and_no_signing_key(cli):
    assert cli("enroll client ana --role operate --out ana").code == 0
    assert cli("seal --all --config ana/client.toml").code == 0
    assert "signing key" in cli("rebuild --config ana/client.toml").err


def test_a_replacement_replica_has_no_log(cli):
    assert cli("enroll replica 1 --out new").code == 0
    assert config.load(Path("new/server.toml"), config.ServerConfig).replica == 1 and not Path("new/data").exists()


def test_init_keeps_secrets_private_and_off_the_replicas(cli):
    assert cli("init new --replicas 5").code == 0
    files = {path: path.read_bytes() for path in Path("new").rglob("*") if path.is_file()}
    assert {stat.S_IMODE(path.stat().st_mode) for path, data in files.items() if b"PRIVATE KEY" in data} == {0o600}
    secrets = {files[Path("new/authority", name)] for name in ("root.key", "operator.key")}
    assert not secrets & {data for path, data in files.items() if path.parts[1].startswith("replica-")}
    server = config.load(Path("new/replica-4/server.toml"), config.ServerConfig)
    listening = [value for name, value in msgspec.structs.asdict(server).items() if name.startswith("listen_")]
    assert {address.split(":")[0] for address in listening} == {"127.0.0.1"}
    assert cli("init new").code == cli("init other --replicas 2").code == 2
    assert files == {path: path.read_bytes() for path in Path("new").rglob("*") if path.is_file()}


def test_a_token_that_names_no_host_enrols_no_stranger(cli, token):
    Path("token").write_text(cli("enroll token").out)
    assert cli("enroll join --token-file token --out agent --host stranger").code != 0
    assert "--host or --roster" in cli("enroll token").err


def test_a_replica_that_may_have_missed_a_revocation_enrols_nobody(replicas, cli, token, monkeypatch):
    monkeypatch.setattr(enrolment, "QUORUM_WAIT_S", 0.3)
    replicas.script(read=Unavailable("no quorum"))
    ran = cli("enroll join --token-file token --out agent --host h1")
    assert ran.code == 5 and "whether the token is revoked" in ran.err and not Path("agent").exists()


def test_a_revocation_that_a_replica_learns_by_catching_up_counts(replicas, cli, token):
    async def catch_up(_):
        replicas.services[1].revoked_serials.add(read_token(token, None).serial)

    replicas.script(read=catch_up)
    ran = cli("enroll join --token-file token --out agent --host h1")
    assert ran.code == 4 and "revoked-token" in ran.err and not Path("agent").exists()


def test_a_revoked_server_stays_revoked_under_a_new_signing_key(replicas, cli, tmp_path):
    authority, credentials = replicas.site.authority, tmp_path / "credentials"
    authority.issue(credentials, "agent", "h1")
    assert Revocations(credentials).learn([sign(Revocation(["ab"]), authority.operator_key)])
    (credentials / "operator.pub").write_text(pki.Authority.create().operator_public)
    assert not Revocations(credentials).learn([sign(Revocation(["cd"]), authority.operator_key)])
    assert Revocations(credentials).serials == {"ab"}


def test_a_colleagues_certificates_are_listed_and_revoked_by_name(replicas, cli):
    def listed(name):
        return [each for each in json.loads(cli("enroll clients --json").out) if each["name"] == name]

    for line in ("ana --out short --days 2", "ana --out long", "bo --out other"):
        assert cli(f"enroll client {line} --role read").code == 0
    short, long = listed("ana")
    assert abs(short["expires_at"] - time.time() - 2 * 86_400) < 3600 < long["expires_at"] - short["expires_at"]
    assert short["serial"] == pki.identity(pki.load_certificate(Path("short/credentials/cert.pem"))).serial

    assert cli("revoke --name ana --name anna").code == 2 and not replicas.got("decide")
    assert cli("revoke --name ana").code == 0
    assert replicas.got("decide")[0][0].what.serials == [short["serial"], long["serial"]]
    assert [each["revoked"] for each in listed("ana") + listed("bo")] == [True, True, False]
    assert cli("enroll clients").out.count("revoked") == 2
