"""Disks that go back in time, under the whole system."""

import pytest
from msgspec.structs import replace

from rollcall.model.errors import Unavailable
from rollcall.model.requests import AddSubnet, Provision, Ref
from tests.faults.rig import until


def provision(client, vm, **terms):
    return client.provision(Provision(vm=vm, vcpus=1, ram_mb=512, **{"subnet": "front", **terms}))


def create(rig, vm, **terms):
    """A refusal is final for its request, so wait until every agent is back."""
    until(lambda: rig.client.status(allow_stale=False).cloud == "complete", "a complete cloud")
    made = provision(rig.client, vm, **terms)
    assert made.outcome == "created", made
    return made


def reads_live(rig, kind, name):
    return until(lambda: rig.client.read(Ref(kind=kind, id=name)).state == "live", f"{kind} {name} to read live")


def has_subnet(client, name):
    return f"subnet:{name}" in {view.scope for view in client.scopes()}


def strand_a_write(rig, disk):
    """A and B acknowledge while C stands still. Then A dies, and B returns with a disk that lacks the write."""
    a, b, c = rig.roles()
    rig.replicas.keep_old_disks()
    paused = rig.processes(c)
    for process in paused:
        process.suspend()
    # Until then the write could wait in C's socket.
    signs = (f"dropped a link to replica {c}", f"cannot reach replica {c}: no answer")
    until(lambda: all(sign in rig.log(a) for sign in signs), "a cut")
    with rig.at(a) as client:  # A client that asked C first would leave the request there, to be proposed later.
        client.decide(AddSubnet(subnet="new", network="net", cidr="10.9.0.0/24"))
    made = create(rig, "acknowledged", subnet="new")
    rig.fault("kill_replica", a)
    rig.fault("kill_replica", b)
    rig.fault("start_replica", b, disk)
    for process in paused:
        process.resume()
    for number in (b, c):
        until(lambda n=number: rig.view(n).waiting_for.startswith(f"replica {a}."), f"{number} to wait for {a}")
    return a, b, c, made


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_the_write_that_stock_raft_loses_is_kept(rig, disk):
    a, b, c, made = strand_a_write(rig, disk)
    _, said = rig.command("status")
    assert f"replica {a}." in said and "rollcall override" in said
    for number in (b, c):
        with rig.at(number, timeout_s=4) as client:
            assert client.status().stale
            with pytest.raises(Unavailable):
                client.read(Ref(kind="vm", id="acknowledged"))

    rig.fault("start_replica", a)
    for number in rig.roles():
        with rig.at(number) as client:
            assert has_subnet(client, "new")
            again = provision(client, "acknowledged", request=made.request, subnet="new")
            assert replace(again, ignored=False) == made
    create(rig, "later", subnet="new")


def test_the_override_goes_on_without_the_write_and_the_agents_bring_back_its_vm(rig):
    a, b, _, _ = strand_a_write(rig, "old")
    config = rig.cluster.server_config(b)
    code, said = rig.command("override", "--config", config)
    assert code and "--accept-data-loss" in said and not rig.view(b).serving
    code, said = rig.command("override", "--config", config, "--accept-data-loss")
    assert not code and "leads term" in said

    until(lambda: rig.client.status(allow_stale=False).phase == "rolled-back", "the agents to notice the loss")
    assert not has_subnet(rig.client, "new")
    assert rig.command("epoch", "advance")[0] == 0
    reads_live(rig, "vm", "acknowledged")
    rig.fault("start_replica", a)
    rig.roles()
    with rig.at(a) as client:
        assert client.read(Ref(kind="vm", id="acknowledged")).state == "live"


def test_a_whole_store_restored_from_an_old_copy_provisions_nothing_until_the_epoch_advances(rig):
    rig.client.decide(AddSubnet(subnet="tiny", network="net", cidr="10.9.0.1/32"))
    rig.replicas.keep_old_disks()
    made = create(rig, "after-the-copy", subnet="tiny")
    before = rig.client.new_request_id()
    rig.fault("kill_replica", "all")
    changes = rig.site.changes()
    rig.fault("start_replica", "all", "old")

    # Asked at once: the old copy holds the subnet as sealed, its one address as free and every agent as covered.
    early = provision(rig.client, "too-early", request=before, subnet="tiny")
    assert (early.outcome, early.problem.code) == ("uncertain", "vm-may-exist")
    assert "rolled back" in early.problem.message
    assert "rollcall epoch advance" in early.problem.next_step
    status = rig.client.status(allow_stale=False)
    assert (status.phase, status.settled, status.cloud) == ("rolled-back", False, "blocked")
    assert "rollcall epoch advance" in " ".join(rig.command("status")[1].split())
    assert rig.client.read(Ref(kind="vm", id="after-the-copy")).state == "unknown"
    assert rig.site.changes() == changes

    assert rig.command("epoch", "advance")[0] == 0
    reads_live(rig, "vm", "after-the-copy")
    assert rig.client.read(Ref(kind="ip", id=made.ip, within="tiny")).fields["port"] == made.port
    create(rig, "recovered")
    assert provision(rig.client, "second", subnet="tiny").problem.code == "subnet-full"
    assert rig.client.read(Ref(kind="vm", id=early.vm)).state != "live"
