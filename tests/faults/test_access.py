"""Whoever may not do a thing is refused by the real programs, and that is logged."""

import asyncio
import contextlib
import shutil
import socket
import ssl
import time

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.client.plans import PlanFile
from rollcall.common.config import split_address
from rollcall.common.net import pki, tls
from rollcall.common.net.link import Link, frame
from rollcall.common.net.versions import AGENTS, GATEWAYS
from rollcall.gateway.core import rates
from rollcall.model import blocks, requests
from rollcall.model.errors import Forbidden, Refused, RollcallError
from rollcall.model.machine import Change
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import make_row
from tests import live
from tests.faults.rig import until

# By listener: a role that belongs there, what it would say first, and a role that does not belong.
LINKS = {
    "api": ("read", b"GET /v1/status HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n", "gateway"),
    "agents": ("agent", frame(agent.Hello("visitor", "boot", 1, 0, 0), AGENTS), "operate"),
    "store": (
        "gateway",
        frame(gateway.Attach("g", 0), GATEWAYS) + frame(gateway.Renew("g", 1, agent.Position()), GATEWAYS),
        "agent",
    ),
    "log": ("replica", b"", "gateway"),
}


def talk(address, credentials, data):
    """All that the server sends before it hangs up, as it must."""
    heard = b""
    with (
        socket.create_connection(split_address(address), timeout=60) as plain,
        contextlib.suppress(ssl.SSLError, ConnectionError),
        tls.context(credentials, server=False).wrap_socket(plain) as secure,
    ):
        secure.sendall(data)
        while chunk := secure.recv(65536):
            heard += chunk
    return heard


def audited(rig, text):
    def found():
        return [each for each in rig.client.audit(limit=1000) if text in f"{each.who} {each.what} {each.why}"]

    return until(found, f"{text!r} in the audit log")


def revoke(rig, who):
    """Returns once every replica has applied it."""
    rig.client.decide(requests.Revoke(serials=[who.serial]))
    for number in range(3):
        with rig.at(number) as client:
            client.hosts()


@pytest.mark.parametrize("flaw", ["foreign", "expired", "role", "revoked"])
@pytest.mark.parametrize("link", LINKS)
def test_a_bad_certificate_is_refused_and_logged(shared_rig, tmp_path, link, flaw):
    rig, (role, opening, other_role) = shared_rig, LINKS[link]
    authority = pki.Authority.create("other") if flaw == "foreign" else rig.cluster.authority
    name = "1" if link == "log" else "visitor"
    who = authority.issue(tmp_path, other_role if flaw == "role" else role, name, days=-1 if flaw == "expired" else 1)
    (tmp_path / "ca.pem").write_bytes(rig.cluster.authority.root.pem)
    if flaw == "revoked":
        revoke(rig, who)
        until(lambda: (rig.data(0) / "revoked").exists() and who.serial in (rig.data(0) / "revoked").read_text(), "it")
    logged = len(rig.log(0))
    heard = talk(getattr(rig.cluster.replicas[0], link), tmp_path, opening)
    if link == "api" and flaw in ("role", "revoked"):
        assert heard.startswith(b"HTTP/1.1 403")
    elif flaw == "revoked":  # Pings may come before the refusal, and give nothing away.
        assert b"Welcome" not in heard and b"Feed" not in heard
    else:
        assert heard == b""
    reason = {"foreign": "issuer certificate", "expired": "expired", "role": other_role, "revoked": "revoked"}[flaw]
    until(lambda: reason in rig.log(0)[logged:], f"{reason!r} in the log")


@pytest.mark.parametrize("damage", ["overwritten", "emptied", "deleted"])
def test_a_list_of_revoked_serials_that_is_damaged_at_run_time_still_bars(shared_rig, tmp_path, damage):
    rig, file = shared_rig, shared_rig.data(0) / "revoked"
    who = rig.cluster.authority.issue(tmp_path, "replica", "1", days=1)
    (tmp_path / "ca.pem").write_bytes(rig.cluster.authority.root.pem)

    def listed():
        return file.exists() and who.serial.encode() in file.read_bytes()

    revoke(rig, who)
    until(listed, "the list")
    if damage == "deleted":
        file.unlink()
    else:
        file.write_bytes(bytes(file.stat().st_size * (damage == "overwritten")))
    until(listed, "the list to be mended")

    def barred():
        with (
            contextlib.suppress(OSError),
            socket.create_connection(split_address(rig.cluster.replicas[0].log)) as plain,
        ):
            tls.context(tmp_path, server=False).wrap_socket(plain).close()
        return f"{who.serial} is revoked" in rig.log(0)

    until(barred, "a refusal")


def test_a_revoked_replica_is_shut_out_until_it_has_a_new_certificate(rig):
    leader, *others = rig.roles()
    folder = rig.cluster.server_config(leader).parent
    who = pki.identity(pki.load_certificate(folder / "credentials/cert.pem"))
    rig.client.decide(requests.Revoke(serials=[who.serial]))
    until(lambda: all(rig.view(n).serving and rig.view(n).leader != leader for n in others), "a new leader")
    until(lambda: not rig.view(leader).serving, "the old one to lose its quorum")

    # A cold start needs all three, and no store has applied the list yet.
    rig.fault("kill_replica", "all")
    logged = {number: len(rig.log(number)) for number in others}
    rig.fault("start_replica", "all")
    for number in others:
        until(lambda n=number: f"{who.serial} is revoked" in rig.log(n)[logged[n] :], "a refusal")
        until(lambda n=number: rig.view(n).waiting_for.startswith(f"replica {leader}."), "a wait for it")

    rig.fault("kill_replica", leader)
    shutil.rmtree(folder / "credentials")
    rig.cluster.write_replica(folder, leader, gateways=1)
    rig.fault("start_replica", leader)
    assert len(rig.roles()) == 3


def test_a_replica_that_lags_takes_no_write_from_a_client_just_revoked(rig, tmp_path):
    path = rig.cluster.write_client(tmp_path / "leaver", "operate", "leaver")
    who = pki.identity(pki.load_certificate(tmp_path / "leaver/credentials/cert.pem"))
    leader, lagging, _ = rig.roles()
    log = live.those(rig.processes(lagging), lambda process: process.name() == "rollcall-log")[0]
    wanted = requests.Provision(request=rig.client.new_request_id(), vm="late", vcpus=1, ram_mb=512, subnet="front")

    async def write():
        async with AsyncClient.from_file(path).only(rig.cluster.replicas[lagging].api, 60) as client:
            log.suspend()
            with rig.at(leader) as operator:
                operator.decide(requests.Revoke(serials=[who.serial]))
            subnet = requests.AddSubnet(subnet="late", network="other", cidr="10.9.0.0/24")
            writes = asyncio.gather(client.provision(wanted), client.decide(subnet), return_exceptions=True)
            await asyncio.sleep(1)
            assert not writes.done()  # The store has let both in.
            log.resume()
            return await writes

    assert [(type(answer), answer.code) for answer in asyncio.run(write())] == [(Forbidden, "revoked")] * 2
    assert rig.client.read(requests.Ref(kind="vm", id="late")).state != "live"
    assert rig.client.status().provisioning == 0
    assert "subnet:late" not in {view.scope for view in rig.client.scopes()}
    audited(rig, f"certificate {who.serial} is revoked")


def test_a_read_only_client_cannot_write(shared_rig):
    rig, before = shared_rig, shared_rig.client.audit("decision")
    with Client.from_file(rig.cluster.client_config("read")) as reader:
        for write in (
            lambda: reader.provision(requests.Provision(request="r", vm="r", vcpus=1, ram_mb=1, subnet="front")),
            lambda: reader.decide(requests.RollCall()),
            lambda: reader.rebuild(requests.Rebuild(generation=None)),
            lambda: reader.backup_part("b", 0, b"block"),
        ):
            with pytest.raises(Forbidden, match="needs the role"):
                write()
    for path in ("provision", "decide", "rebuild", "backup"):
        assert any(f"/v1/{path} needs the role" in rig.log(number) for number in range(3))
    audited(rig, "read/reader")
    assert rig.client.audit("decision") == before
    assert rig.client.read(requests.Ref(kind="vm", id="r")).state != "live"


def pose(rig, folder, name, script):
    """Runs `script(link, next_message)` as the agent `name`."""
    rig.cluster.authority.issue(folder, "agent", name)

    async def run():
        heard = asyncio.Queue()
        link = Link(agent.ToAgent, 1 << 20, lambda _, message: heard.put_nowait(message), version=AGENTS)
        address, context = split_address(rig.cluster.replicas[0].agents), tls.context(folder, server=False)
        await asyncio.get_running_loop().create_connection(lambda: link, *address, ssl=context)

        async def next_of(kind):
            while not isinstance(message := await heard.get(), kind):
                pass
            return message

        try:
            return await asyncio.wait_for(script(link, next_of), 120)
        finally:
            link.close()

    return asyncio.run(run())


def test_an_agent_cannot_report_as_another(rig, tmp_path):
    async def script(link, next_of):
        link.send(agent.Hello("hv-a", "boot", 1, 0, 0))
        assert "said that it is hv-a" in (await next_of(agent.Reset)).error
        link.send(agent.Hello("liar", "boot", 2, 0, 0))
        welcome = await next_of(agent.Welcome)
        rows = blocks.encode({"vms": [make_row("vms", {"vm": "planted", "host": "hv-a"})]})
        link.send(agent.Report(welcome.session, 1, welcome.digest, b"digest", added=rows))
        assert "for another host" in (await next_of(agent.Reset)).error

    pose(rig, tmp_path / "liar", "liar", script)
    for reason in ("liar said that it is hv-a", "liar reported a row of vms for another host"):
        audited(rig, reason)
        assert reason in rig.log(0)
    assert rig.client.explain(requests.Ref(kind="vm", id="planted")).claims == []
    assert rig.client.read(requests.Ref(kind="vm", id="vm-a")).state == "live"


def test_an_agent_that_floods_its_gateway_is_dropped_and_barred(shared_rig, tmp_path):
    async def script(link, _):
        burst = frame(agent.Pong(0.0), AGENTS) * rates.POINTS_PER_S
        while link.open:
            link.transport.write(burst) if link.transport.get_write_buffer_size() < len(burst) else None
            await asyncio.sleep(0.001)

    pose(shared_rig, tmp_path, "flood", script)
    assert talk(shared_rig.cluster.replicas[0].agents, tmp_path, b"") == b""
    assert [record.who for record in audited(shared_rig, "rate limit")] == ["flood"]
    assert "rate limit" in shared_rig.log(0)


def approved(rig, vm, key=None, lasts_s=600):
    plan = PlanFile(plan=rig.client.draft(requests.Goal(goal="stop", ref=requests.Ref(kind="vm", id=vm))))
    plan.approve(key or rig.cluster.authority.operator_key, time.time() + lasts_s)
    return plan


def carry_out(rig, plan):
    """Returns the problem's text, which is empty on success."""
    try:
        rig.client.decide(requests.Apply(approvals=plan.approvals))
    except (Forbidden, Refused) as error:
        return error.message
    until(lambda: rig.client.progress(plan.id).state != "running", "the plan to end")
    return problem.message if (problem := rig.client.progress(plan.id).problem) else ""


def set_power(rig, vm, host, old, new):
    fields = rig.client.read(requests.Ref(kind="vm", id=vm)).fields
    before, after = ({"vms": [make_row("vms", fields | {"power": power})]} for power in (old, new))
    rig.site.files.machine(rig.site.plan.layout.machines.index(host)).append(Change(before, after))
    until(lambda: rig.client.read(requests.Ref(kind="vm", id=vm)).fields["power"] == new, f"{vm} to be {new}")


def test_an_order_that_comes_with_a_roster_needs_the_operators_signature_too(rig):
    status = rig.client.status()
    signed = sign(Generation(status.generation + 1, status.store, time.time()), Ed25519PrivateKey.generate())
    with pytest.raises(RollcallError, match="did not sign"):
        rig.client.decide(requests.Roster(order=requests.Rebuild(generation=signed)))


def test_forged_replayed_and_outdated_approvals_change_nothing_and_are_audited(rig):
    used, overtaken, of_the_old_epoch = (approved(rig, vm) for vm in ("vm-a", "vm-b", "vm-c"))
    assert carry_out(rig, used) == ""
    set_power(rig, "vm-a", "hv-a", "stopped", "running")
    set_power(rig, "vm-b", "hv-b", "running", "paused")
    altered = approved(rig, "vm-d")
    altered.approvals = [
        replace(each, payload=each.payload.replace(b'"stop"', b'"delete"')) for each in altered.approvals
    ]
    changes = rig.site.changes()

    def refused(plan, reason):
        assert reason in carry_out(rig, plan)
        audited(rig, reason)

    refused(approved(rig, "vm-d", key=Ed25519PrivateKey.generate()), "did not sign")
    refused(altered, "did not sign")
    refused(used, "applied already")
    refused(approved(rig, "vm-d", lasts_s=-1), "approval-expired")
    refused(overtaken, "changed-since-approval")
    assert rig.command("epoch", "advance")[0] == 0
    refused(of_the_old_epoch, "another generation")
    assert rig.site.changes() == changes
