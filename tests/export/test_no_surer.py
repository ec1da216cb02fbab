"""A store that is rebuilt from an export takes it, and keeps the doubts of the store that wrote it."""

import csv

import pytest

from rollcall.backup import read_backup
from rollcall.model import blocks, requests
from rollcall.model.tables import MAX_FIELD_BYTES, spread
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.queries import conflicts
from rollcall.replica.queries.comparison import compare
from rollcall.replica.queries.lookups import Lookups
from tests.export.test_second_loss import export, from_its_export
from tests.ledger.desk import host_row, merged, rows, vm
from tests.ledger.plain import PLACES, SUBNET, cloud, exported, fields, refusal

IP = "10.0.0.5"
OTHER = vm("other", "b", ip=IP, subnet=SUBNET)


def guest(port="web port"):
    """Its host cannot see its addresses."""
    card = {"port": port, "host": "c", "vm": "web", "mac": "52:54:00:00:00:01", "unseen": "ips"}
    return rows(vms=[{"vm": "web", "host": "c", "power": "running"}], ports=[card])


def address(port, **more):
    return rows(ips=[{"subnet": SUBNET, "ip": IP, "port": port} | more])


LISTED = merged(guest(), address("web port"), rows(hosts=[host_row("c")]))


def passerby():
    desk = cloud(LISTED, c=guest(), b=OTHER)
    desk.report("b", removed=OTHER, why="deleted")
    return desk, guest()


def still_there():
    return cloud(LISTED, c=guest(), b=OTHER), guest()


def dark_host():
    return cloud(LISTED, b=OTHER), guest()


def stale_hold():
    desk = cloud(LISTED, c=guest(), b=(hold := address("other-port", host="b", witness="true")))
    desk.report("b", removed=hold)
    return desk, guest()


def two_rows():
    return cloud(merged(address("a"), LISTED, address("z")), c=guest()), guest()


def new_card_id():
    desk = cloud(LISTED, c=guest())
    desk.report("c", {"ports": guest("new")["ports"]}, {"ports": guest()["ports"]}, why="detached")
    return desk, guest("new")


def only_heard():
    desk = cloud({}, c=merged(guest(), heard := address("web port", host="c", witness="true")))
    desk.report("c", removed=heard)
    desk.report("b", OTHER)
    desk.report("b", removed=OTHER, why="deleted")
    return desk, guest()


def released(desk):
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    return desk


@pytest.mark.parametrize("story", [passerby, still_there, dark_host, stale_hold, two_rows, new_card_id, only_heard])
def test_a_running_guest_keeps_its_unseen_address_and_no_longer(tmp_path, story):
    desk, running = story()
    desk.roll_call()
    assert len(exported(desk, "ips")) == 1
    for name in ("first", "second"):
        desk = released(from_its_export(desk, tmp_path / name, c=running))
        assert desk.read("ip", IP, SUBNET) == "reserved"
        assert refusal(desk, ip=IP)
    desk.report("c", removed=running, why="deleted")
    assert refusal(released(from_its_export(released(desk), tmp_path / "third", c={})), ip=IP) == ""


@pytest.mark.parametrize("story", [passerby, still_there, stale_hold, two_rows, new_card_id, only_heard])
def test_such_an_export_agrees_with_its_store(tmp_path, story):
    desk, _ = story()
    export(released(desk), tmp_path / "out")
    assert compare(desk.world, read_backup([tmp_path / "out"]).blocks).differences == []


def test_an_address_whose_row_names_its_card_needs_no_mark():
    assert "kept_for" not in exported(cloud(LISTED, c=guest()), "ips")[0]


VOLUME = {"volume": "data", "host": "st"}
NODE = rows(volumes=[VOLUME | {"unseen": "multiattach"}])
ONE, TWO = vm("one", "c", volume="data"), vm("two", "b", volume="data")
SHARED = merged(rows(volumes=[VOLUME | {"multiattach": "true"}], hosts=[host_row("c"), host_row("st")]), ONE)


@pytest.mark.parametrize("trouble", ["none", "never heard", "cut off", "node never heard"])
def test_two_vms_on_a_volume_of_unknown_kind_stay_in_conflict(tmp_path, trouble):
    held = {"c": ONE, "b": TWO, "st": NODE}
    dark = {"never heard": "c", "node never heard": "st"}.get(trouble)
    desk = cloud(SHARED, **{host: told for host, told in held.items() if host != dark})
    if trouble == "cut off":
        desk.cut("c")
    for name in ("first", "second"):
        desk = from_its_export(desk, tmp_path / name, **held)
        assert desk.read("attachment", "two", "data") == "unknown conflict"


@pytest.mark.parametrize("proof", ["listed", "declared"])
def test_sharing_that_the_store_believed_is_no_conflict_in_the_next(tmp_path, proof):
    held = {"c": ONE, "b": TWO, "st": NODE}
    desk = cloud(merged(SHARED, TWO if proof == "listed" else {}), **held)
    if proof == "declared":
        desk = from_its_export(desk, tmp_path / "doubted", **held)
        desk.decide(requests.VolumeKind(volumes=["data"], kind="multi"))
    assert from_its_export(desk, tmp_path / "out", **held).read("attachment", "two", "data") == "live"


WIDE = {"subnet": SUBNET, "network": "front", "cidr": "10.0.0.0/16"}
SCATTERED = " ".join(f"10.0.{n // 100}.{2 + 2 * (n % 100)}" for n in range(7000))


def allocatable(desk):
    return desk.world.spaces.allocatable(desk.world.topology.subnet(SUBNET))


@pytest.mark.parametrize(
    "told",
    [
        spread("kept_back", SCATTERED),
        {"gateway_ip": "10.0.0.1", "gateway_firmware": "17.3.4"},
        {"gateway_ip": "10.0.0.1", "gateway_range": "10.0.0.1-10.0.0.3"},
        {"gateways": "10.0.0.1 fe80::1%eth0"},
    ],
    ids=["kept_back", "version", "range", "zone"],
)
def test_whatever_an_agent_tells_of_a_subnet_its_export_is_a_backup(tmp_path, told):
    desk = cloud({}, places=PLACES | rows(subnets=[WIDE]), sw=rows(subnets=[WIDE | told]))
    again = from_its_export(desk, tmp_path / "out")
    assert allocatable(again) == allocatable(desk)
    assert again.world.spaces.gateways(SUBNET) >= desk.world.spaces.gateways(SUBNET)


def test_an_export_with_more_pools_than_a_field_holds_allows_the_first(tmp_path):
    export(cloud({}, places=PLACES | rows(subnets=[WIDE])), out := tmp_path / "out")
    (row,) = csv.DictReader((out / "subnets.csv").read_text().splitlines())
    row["allocation_pools"] = " ".join(f"{ip}-{ip}" for ip in SCATTERED.split())
    (out / "subnets.csv").write_text(",".join(row) + "\n" + ",".join(row.values()) + "\n")
    spans = allocatable(cloud(blocks.decode(read_backup([out]).blocks), places={}))
    assert ranges.size(spans) > MAX_FIELD_BYTES // 32
    assert not ranges.without(spans, list(map(ranges.pool, SCATTERED.split())))


def kept_sides(desk, like, rule):
    desk.run(2 * conflicts.LASTING_S)
    (cause,) = (each for each in conflicts.lasting(Lookups(desk.world)) if each.like == like)
    return conflicts.kept_by(desk.world, cause, rule)


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize(
    ("like", "stray", "side"),
    [("duplicate-vms", vm("web", "b", ip=IP, subnet=SUBNET), "a"), ("duplicate-addresses", OTHER, "web-port")],
    ids=["vm", "address"],
)
def test_the_side_that_an_export_shows_is_not_the_backups(tmp_path, like, stray, side, is_cut_off):
    web = vm("web", "a", ip=IP, subnet=SUBNET)
    export(desk := cloud(web, a=web), tmp_path / "before")
    desk.report("b", stray)
    assert kept_sides(desk, like, "backup") == side
    if is_cut_off:
        desk.cut("a")
    again = from_its_export(desk, tmp_path / "during", a=web, b=stray)
    assert [kept_sides(again, like, rule) for rule in ("backup", "other")] == [None, None]
    earlier = cloud(blocks.decode(read_backup([tmp_path / "before"]).blocks), places={}, a=web, b=stray)
    assert kept_sides(earlier, like, "backup") is None  # It cannot tell that its report was of the original.


@pytest.mark.parametrize("node", [{"st": NODE}, {}], ids=["reported", "listed"])
def test_a_volume_does_not_read_as_its_former_owners(tmp_path, node):
    def user(project):
        return ONE | rows(vms=[{"vm": "one", "host": "c", "project": project}])

    desk = from_its_export(cloud({}, c=user("old"), st=NODE), tmp_path / "out", c=user("new"), **node)
    assert "old" not in fields(desk, "volume", "data").values()
    assert exported(desk, "volumes")[0]["last_project"] == "new"


def test_what_an_agent_no_longer_tells_does_not_come_back_from_an_export(tmp_path):
    told = rows(volumes=[VOLUME | {"snapshots": "s,1"}])
    desk = cloud(rows(hosts=[host_row("st") | {"unheld": "cinder-volume"}]), st=told)
    desk = from_its_export(desk, tmp_path / "out", st=NODE)
    assert "snapshots" not in fields(desk, "volume", "data")
    assert "unheld" not in fields(desk, "host", "st")


@pytest.mark.parametrize("had_answered", [True, False])
def test_a_stray_copy_is_not_the_backups_side_while_the_original_is_dark(tmp_path, had_answered):
    web, stray = vm("web", "c"), vm("web", "b")
    desk = cloud(merged(web, rows(hosts=[host_row("c")])), **{"c": web} if had_answered else {}, b=stray)
    again = from_its_export(desk, tmp_path / "out", c=web, b=stray)
    assert kept_sides(again, "duplicate-vms", "backup") != "b"


def test_each_unseen_holder_of_a_shared_address_gets_one_row(tmp_path):
    seen = [vm(f"seen-{n}", "b") | address(f"seen-{n}-port", host="b", shared="true") for n in range(3)]
    desk = cloud(merged(guest(), address("web port", shared="true"), *seen), c=guest(), b=merged(*seen))
    export(desk, tmp_path / "out")
    assert [row[2] for row in blocks.decode(read_backup([tmp_path / "out"]).blocks)["ips"]].count("web port") == 1


def test_a_standbys_mark_does_not_show_on_a_reported_vm():
    desk = cloud(rows(vms=[{"vm": "web", "host": "a", "unlisted": "true"}]), a=vm("web", "a"))
    assert "unlisted" not in fields(desk, "vm", "web")
