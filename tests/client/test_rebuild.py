import asyncio
import time

import pytest

from rollcall.backup import Backup, read_backup
from rollcall.client.rebuild import operator_key, order, rebuild
from rollcall.common.net import pki
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.requests import is_being_read
from rollcall.model.signed import Generation, verify
from rollcall.model.views import Decided
from tests.api.scripted import hang, status

FAR = 2**40


@pytest.fixture
def backup(tmp_path):
    (folder := tmp_path / "backup").mkdir()
    (folder / "hosts.csv").write_text("host,kind,rack,vcpus,ram_mb\nh1,hypervisor,r1,8,8192\n")
    (folder / "epoch.txt").write_text("7\n")
    return folder


def generation(replicas, order):
    return verify(order.generation, Generation, replicas.site.authority.operator_key.public_key())


@pytest.mark.parametrize(("agents", "epoch"), [(9, 7), (FAR, 7), (9, FAR)])
def test_the_generation_is_above_the_agents_the_backup_and_the_clock(replicas, backup, agents, epoch):
    (backup / "epoch.txt").write_text(str(epoch))
    replicas.script(status=status(highest_generation=agents))
    began = time.time()
    rebuild(replicas.client(), [backup])
    order = replicas.got("rebuild")[0][0]
    assert generation(replicas, order).number > max(agents, epoch, began)
    assert {block for _, _, block in replicas.got("backup_part")} == set(read_backup([backup]).blocks)


def upload(replicas, parts=60):
    blocks = [b"%d" % number for number in range(parts)]
    order(replicas.client(), Backup("id", 0, blocks, {}, []))
    assert sorted(replicas.got("backup_part")) == [("id", *part) for part in enumerate(blocks)]
    return [len(service.got("backup_part")) for service in replicas.services]


def test_parts_go_through_every_replica_that_serves(replicas):
    async def once_all_have_one(*_):
        while not all(service.got("backup_part") for service in replicas.services):
            await asyncio.sleep(0.01)

    replicas.script(backup_part=once_all_have_one)
    assert all(upload(replicas))


def test_no_part_waits_for_a_replica_that_is_down_or_not_serving(replicas):
    replicas.stop(1)
    replicas.services[2].serving, replicas.services[2].script["backup_part"] = False, hang
    assert upload(replicas) == [60, 0, 0]


def test_a_refused_part_ends_the_upload(replicas):
    replicas.script(backup_part=Refused("no", code="other-backup"))
    with pytest.raises(Refused):
        upload(replicas)


def test_a_rerun_repeats_the_same_order_and_sends_no_saved_part(replicas, backup):
    rebuild(replicas.client(), [backup])
    first = replicas.got("rebuild")[0][0]
    signed = generation(replicas, first)
    replicas.script(status=status(generation=signed.number, generation_signed_at=signed.signed_at, backup=first.backup))
    for service in replicas.services:
        service.calls.clear()
    rebuild(replicas.client(), [backup])
    assert replicas.got("rebuild")[0][0] == first
    assert not replicas.got("backup_part")


def test_an_agent_that_connects_with_a_higher_generation_just_before_the_order(replicas):
    async def refuse_once(order, who):
        replicas.script(status=status(highest_generation=FAR), rebuild=Decided(index=9, summary=""))
        raise Refused("too low", code="older-generation")

    replicas.script(rebuild=refuse_once)
    rebuild(replicas.client())
    assert max(generation(replicas, order).number for order, _ in replicas.got("rebuild")) == FAR + 1


def test_a_malformed_backup_is_refused_before_anything_is_sent(replicas, backup):
    (backup / "ips.csv").write_text("subnet,ip\ns,10.0.0.300\n")
    with pytest.raises(BadInput, match=r"ips\.csv"):
        rebuild(replicas.client(), [backup], roster=backup / "hosts.csv")
    assert not any(service.calls for service in replicas.services)


def test_the_roster_carries_the_order_and_observing_signs_nothing(replicas, backup):
    rebuild(replicas.client(), roster=backup / "hosts.csv", observe=True)
    sent = [(name, arguments[0]) for name, arguments in replicas.services[0].calls if name != "status"]
    assert [name for name, _ in sent] == ["decide"]
    assert sent[0][1].what.hosts[0]["host"] == "h1" and sent[0][1].what.order.generation is None


@pytest.mark.parametrize(("now", "error"), [({"settled": False}, Unavailable), ({"phase": "rolled-back"}, Refused)])
def test_it_does_not_report_success_unless_settled(replicas, now, error):
    replicas.script(status=status(**now))
    with pytest.raises(error):
        rebuild(replicas.client(), timeout_s=0.2)


def test_another_clusters_key_is_noticed(replicas):
    config = replicas.client().config
    config.operator_key.write_bytes(pki.key_pem(pki.Authority.create().operator_key))
    with pytest.raises(BadInput, match="not the operator's key"):
        operator_key(config)


@pytest.fixture
def large(backup, monkeypatch):
    monkeypatch.setattr("rollcall.backup.read.SMALL_BYTES", 10)
    monkeypatch.setattr("rollcall.backup.sheet.PIECE_BYTES", 16)
    return backup


def test_a_new_store_is_ordered_while_a_large_backup_is_read(replicas, large):
    replicas.script(status=status(generation=0, backup=""))
    rebuild(replicas.client(), [large])
    orders = [order for order, *_ in replicas.got("rebuild")]  # One that is answered slowly is sent again.
    early, real = (order for at, order in enumerate(orders) if order not in orders[:at])
    assert is_being_read(early.backup) and (early.parts, early.backup_epoch, early.host_sample) == (1, 7, ["h1"])
    assert (real.backup, real.read_as, real.generation) == (read_backup([large]).id, early.backup, early.generation)


@pytest.mark.parametrize("refused", [False, True])
def test_parts_go_before_the_second_order_is_answered_and_again_only_if_the_store_lacks_them(replicas, large, refused):
    (large / "vms.csv").write_text("vm,host\n" + "".join(f"v{n},{'NULL' * (n == 9)}\n" for n in range(20)))
    read = read_backup([large])

    async def decided(order, who):
        while order.read_as and not replicas.got("backup_part"):
            await asyncio.sleep(0.01)
        replicas.script(status=status(backup=order.backup, backup_missing=[2] * refused + [order.parts]))
        return Decided(index=9, summary="")

    async def saved(name, *_):
        if refused and is_being_read(name):
            raise Refused("no", code="other-backup")

    replicas.script(status=status(generation=0, backup=""), rebuild=decided, backup_part=saved)
    rebuild(replicas.client(), [large])
    sent = {(is_being_read(name), number, block) for name, number, block in replicas.got("backup_part")}
    early = {(True, *part) for part in enumerate(read.blocks)}
    assert sent - early == {(False, 2, read.blocks[2])} if refused else sent == early


@pytest.mark.parametrize(("generation", "last", "ordered"), [(0, "w,1\n", True), (5, "w,1\n", False), (0, "w", False)])
def test_a_bad_row_in_a_large_backup_is_refused_and_closes_no_running_store(replicas, large, generation, last, ordered):
    (large / "vms.csv").write_text("vm,vcpus\nv,ten\n" + "u,1\n" * 50 + last)
    replicas.script(status=status(generation=generation, backup=""))
    with pytest.raises(BadInput, match=r"vms\.csv, line") as refusal:
        rebuild(replicas.client(), [large])
    assert ("nothing opens" in refusal.value.next_step) == ordered == bool(replicas.got("rebuild"))
    named = [order.backup for order, *_ in replicas.got("rebuild")] + [name for name, *_ in replicas.got("backup_part")]
    assert all(map(is_being_read, named)) and bool(named) == ordered
