"""Backups that are only a little poorer than a standby's good one, beside a day's ordinary changes."""

import pytest

from rollcall.model import requests
from rollcall.model.made_up import attribute
from rollcall.model.tables import row_fields
from rollcall.replica.rules.grants import owners
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.plain import PLACES, guest, listed, refusal, uuid
from tests.ledger.plain import SUBNET as PLAIN_SUBNET
from tests.ledger.test_made_up_ids import match
from tests.standby.nights import Nights
from tests.standby.test_poorer_backups import database


@pytest.mark.parametrize("left", [10, 16, 29])
def test_a_backup_is_refused_in_which_many_ports_have_lost_their_addresses(left):
    desk = Nights(whole := database(30))
    desk.join("a")
    desk.base, good = {}, desk.state.backup.id
    desk.night(whole | {"ips": whole["ips"][:left]})
    assert desk.state.backup.id == good


@pytest.mark.parametrize("count", [20, 19, 1])
def test_a_twin_clouds_backup_is_refused(count):
    desk = Nights(*(vm(f"prod-{n}", "a") for n in range(count)))
    good, names = desk.state.backup.id, [f"staging-{n}" for n in range(count)]
    desk.night(*(vm(name, "a") for name in names), vm_sample=names)
    assert desk.state.backup.id == good


def test_a_small_cloud_may_replace_every_vm_that_was_seen_to_end():
    desk = Nights(old := vm("old", "a"))
    desk.join("a", old)
    desk.report("a", removed=old, why="deleted")
    before = desk.state.backup.id
    desk.night(vm("new", "b"), vm_sample=["new"])
    assert desk.state.backup.id != before


SEEN = vm("web", "a", volume="disk")  # Its host sees neither addresses nor volumes.
OTHERS = merged(vm("other", "b", ip="10.0.0.9"), rows(volumes=[{"volume": "spare"}]))
DISK = rows(volumes=[{"volume": "disk"}])
SIX = rows(subnets=[{"subnet": "six", "network": "n", "cidr": "fd00::/64"}])


def addresses(*ips):
    return rows(ips=[{"subnet": "six" if ":" in ip else "s", "ip": ip, "port": "web-port"} for ip in ips])


BOTH = addresses("10.0.0.2", "fd00::2")
LOSSES = {
    "its addresses": [SEEN, DISK, SIX],
    "one family": [SEEN, DISK, SIX, addresses("10.0.0.2")],
    "its port too": [SEEN | {"ports": []}, DISK, SIX],
    "all of it": [DISK, SIX],
    "its volume": [SEEN, SIX, BOTH],
    "its subnet": [SEEN, DISK, BOTH],
}


def standing_by(*more):
    desk = Nights(OTHERS, SEEN, DISK, SIX, BOTH, *more)
    desk.join("a", SEEN)
    return desk, desk.state.backup.id


@pytest.mark.parametrize("lost", LOSSES)
@pytest.mark.parametrize("then", ["trusted", "mended", "rebuilt"])
def test_the_only_record_of_what_a_running_vm_has_stays(lost, then):
    desk, good = standing_by()
    desk.night(OTHERS, *LOSSES[lost])
    desk.restart()
    assert desk.state.backup.id == good and desk.state.backup.next.lacks
    if then == "trusted":
        desk.night(OTHERS, *LOSSES[lost], trust=True)
    elif then == "mended":
        desk.night(OTHERS, SEEN, DISK, SIX, BOTH, vm("new", "b"))
    else:
        desk.rebuild()
    assert (desk.state.backup.id == good) == (then == "rebuilt") and not desk.state.backup.next


@pytest.mark.parametrize("change", ["renumbered", "deleted", "unplugged", "reported"])
def test_a_days_changes_pass(change):
    desk, before = standing_by()
    if change == "renumbered":
        desk.night(OTHERS, SEEN, DISK, SIX, addresses("10.0.0.3", "fd00::3"))
    elif change == "deleted":
        desk.report("a", removed=SEEN, why="deleted")
        desk.night(OTHERS)
    elif change == "unplugged":
        desk.report("a", removed={"ports": SEEN["ports"]}, why="deleted")
        desk.night(OTHERS, *LOSSES["its port too"])
    else:
        desk.report("a", added=BOTH)
        desk.night(OTHERS, *LOSSES["its addresses"])
    assert desk.state.backup.id != before and desk.world.backup.find("vms", ("other",))


@pytest.mark.parametrize("nights", [1, 3])
def test_a_ports_second_address_of_one_family_stays_held(nights):
    desk, good = standing_by(addresses("10.0.0.3"))
    desk.join("b")
    for night in range(nights):
        desk.nights(1, OTHERS, SEEN, DISK, SIX, BOTH, vm(f"new-{night}", "b"))
        desk.restart()
    assert desk.state.backup.id != good
    desk.rebuild()
    Desk.decide(desk, requests.Release())
    desk.run(2)
    assert desk.provision("rival", ip="10.0.0.3").problem.code == "ip-taken"
    assert desk.provision("control", ip="10.0.0.4").outcome == "created"


@pytest.mark.parametrize("end", ["given to another", "its VM is deleted", "its host shows the rest", "trusted"])
def test_that_ends_once_something_decides(end):
    desk, _ = standing_by(addresses("10.0.0.3"))
    desk.night(*(listed := [OTHERS, SEEN, DISK, SIX, BOTH]))
    assert [row.port for row in desk.world.backup.find("ips", ("s", "10.0.0.3"))] == [""]
    if end == "its VM is deleted":
        desk.report("a", removed=SEEN, why="deleted")
        listed = [OTHERS, SIX]
    elif end == "its host shows the rest":
        desk.report("a", added=BOTH)
    is_given = end == "given to another"
    desk.night(*listed, vm("new", "b", ip="10.0.0.3" if is_given else "10.0.0.4"), trust=end == "trusted")
    assert [row.port for row in desk.world.backup.find("ips", ("s", "10.0.0.3"))] == ["new-port"] * is_given


@pytest.mark.parametrize("runs", [False, True])
def test_an_attachment_stays_unless_a_host_shows_its_vm_without_it(runs):
    volume = rows(volumes=[{"volume": "data"}])
    desk, good = standing_by(vm("shelved", "b", volume="data"), volume)
    desk.join("b", *[vm("shelved", "b")] * runs)
    desk.night(OTHERS, SEEN, DISK, SIX, BOTH, vm("shelved", "b"), volume)
    assert desk.state.backup.id != good and bool(desk.world.backup.find("attachments", ("data",))) != runs


@pytest.mark.parametrize("is_attached", [True, False])
def test_a_volume_that_no_agent_reports_stays(is_attached):
    guest = vm("guest", "b", **{"volume": "data"} if is_attached else {})
    desk, _ = standing_by(guest, rows(volumes=[{"volume": "data"}]))
    desk.night(OTHERS, SEEN, DISK, SIX, BOTH, guest)
    assert desk.world.backup.find("volumes", ("data",))


def losing_a_volume(host="", **more):
    desk, _ = standing_by(rows(volumes=[{"volume": "data", "host": host, "project": "acme"} | more]))
    return desk, [OTHERS, SEEN, DISK, SIX, BOTH]


def on_record(desk):
    return [row_fields("volumes", row) for row in desk.world.backup.find("volumes", ("data",))]


@pytest.mark.parametrize("host", ["", "st", "b"])
@pytest.mark.parametrize("end", ["rebuilt", "listed again", "trusted"])
def test_such_a_volume_is_marked_and_stays_night_after_night(host, end):
    desk, listed = losing_a_volume(host)
    for night in range(3):
        desk.nights(1, *listed, vm(f"new-{night}", "b"))
        desk.restart()
        assert desk.world.backup.find("vms", (f"new-{night}",))
    if end == "rebuilt":
        desk.rebuild()
        assert desk.read("volume", "data") != "live"
    else:
        again = rows(volumes=[{"volume": "data", "project": "bolt"}] * (end == "listed again"))
        desk.night(*listed, again, trust=end == "trusted")
    expected = {"rebuilt": [("acme", "true")], "listed again": [("bolt", None)], "trusted": []}[end]
    assert [(each["project"], each.get("unlisted")) for each in on_record(desk)] == expected


@pytest.mark.parametrize("host", ["", "st"])
@pytest.mark.parametrize("node", ["answers", "is silent", "is unsure", "lists none", "is retired"])
def test_it_goes_once_whoever_would_have_it_shows_that_it_does_not(host, node):
    desk, listed = losing_a_volume(host)
    desk.night(*listed)
    doubts = {"is unsure": {"unsure": "volumes"}, "lists none": {"omits": "volumes"}}.get(node, {})
    desk.connect("st")
    desk.report("st", rows(hosts=[host_row("st") | doubts]))
    if node in ("is silent", "is retired"):
        desk.cut("st")
    if node == "is retired":
        desk.decide(requests.Retire(hosts=["st"]))
        desk.run(1)
    desk.night(*listed, vm("new", "b"))
    assert bool(on_record(desk)) != (node == "answers" or (node, host) == ("is retired", "st"))


def test_a_newer_disk_at_its_path_is_not_taken_for_it():
    desk, listed = losing_a_volume(path="pool/image")
    desk.night(*listed)
    assert not desk.world.joins.paths and on_record(desk)[0]["former_path"] == "pool/image"


def test_deleted_volumes_never_add_up_to_a_shrunken_backup():
    def volumes(night):
        return rows(volumes=[{"volume": f"v{n}"} for n in range(4 * night, 4 * night + 12)])

    desk = Nights(volumes(0))
    for night in range(1, 10):
        desk.night(volumes(night))
    assert len(desk.world.backup.columns.keys["volumes"]) == 4 * 9 + 12
    assert desk.night(rows(volumes=[{"volume": "v40"}])).code == "shrunken-backup"


@pytest.mark.parametrize("then", ["stays dead", "is retired", "runs it still"])
def test_what_only_a_dead_host_needs_goes_with_each_backup(then):
    desk, good = standing_by()
    desk.cut("a")
    desk.night(OTHERS)
    assert (first := desk.state.backup.id) != good
    if then == "is retired":
        desk.decide(requests.Retire(hosts=["a"]))
        desk.run(1)
    elif then == "runs it still":
        desk.connect("a")
        desk.report("a")
    desk.night(OTHERS, vm("new", "b"))
    assert (desk.state.backup.id == first) == (then == "runs it still")
    for name in [("ips", ("six", "fd00::2")), ("vms", ("web",)), ("subnets", ("six",))]:
        assert bool(desk.world.backup.find(*name)) == (then != "is retired")
    (disk,) = desk.world.backup.find("volumes", ("disk",))  # Nobody would report it.
    assert ("unlisted" in disk.attributes) == (then == "is retired")


GUARDS = [("vms", "project", "p"), ("volumes", "project", "p"), ("subnets", "gateway_ip", "fd00::1")]
GUARDS += [("subnets", "allocation_pools", "fd00::2-fd00::9"), ("subnets", "kept_back", "fd00::5")]


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize(("table", "column", "value"), GUARDS)
def test_a_whole_column_goes_only_if_an_agent_has_it(table, column, value, is_reported):
    bare = (
        {"subnet": "six", "network": "n", "cidr": "fd00::/64"} if table == "subnets" else {table[:-1]: "x", "host": "a"}
    )
    desk = Nights(whole := rows(**{table: [bare | {column: value}]}))
    desk.join("a", *[whole] * is_reported)
    good = desk.state.backup.id
    desk.night(rows(**{table: [bare]}))
    assert (desk.state.backup.id != good) == is_reported


@pytest.mark.parametrize("is_stale", [True, False])
def test_a_stale_dump_with_a_fresh_date_ages_nothing_newer(is_stale):
    desk = Nights(OTHERS)
    desk.join("a", shelved := vm("shelved", "a", ip="10.0.0.2"))
    desk.join("b", vm("other", "b", ip="10.0.0.9"), newer := vm("newer", "b"))
    desk.report("a", removed=shelved, why="deleted")
    desk.settle()
    desk.nights(4, OTHERS, *[] if is_stale else [newer])
    assert bool(desk.world.claims.find("ips", ("s", "10.0.0.2"))) == is_stale


@pytest.mark.parametrize("is_older", [True, False])
def test_nor_does_an_older_dump_than_the_last(is_older):
    shelved, newer = vm("shelved", "a", ip="10.0.0.2"), vm("newer", "b")
    desk = Nights(OTHERS)
    desk.join("a", shelved)
    desk.join("b", vm("other", "b", ip="10.0.0.9"), newer)
    desk.nights(1, OTHERS, shelved, newer)
    desk.report("a", removed=shelved, why="deleted")
    desk.settle()
    desk.nights(4, OTHERS, *[] if is_older else [newer])
    assert bool(desk.world.claims.find("ips", ("s", "10.0.0.2"))) == is_older
    desk.nights(2, OTHERS, newer)
    assert not desk.world.claims.find("ips", ("s", "10.0.0.2"))


UNMATCHED = {
    "its MAC": listed(2, "102"),
    "its name": listed(2, "102", {"mac": ""}, name="i-2"),
    "nothing to go by": listed(2, "102", {"mac": ""}),
    "its VM, but not its card": listed(2, "102", {"mac": ""}, uuid=uuid(2)),
}


@pytest.mark.parametrize("case", UNMATCHED)
@pytest.mark.parametrize("then", ["runs", "is on a silent host", "is deleted"])
def test_so_does_what_may_run_under_an_id_that_is_not_matched_yet(case, then):
    stays, own = merged(PLACES, listed(1)), UNMATCHED[case]
    if case.startswith("its VM"):
        stays = merged(stays, {"vms": own["vms"]}, rows(ports=[{"port": "back", "vm": "102", "network": "back"}]))
    desk = Nights(stays, own, hosts=())
    desk.join("a", guest(1, "a"), guest(2, "a"), made_up=True)
    desk.join("b")
    if then == "is deleted":
        desk.report("a", removed=guest(2, "a"), why="deleted", made_up=True)
    elif then != "runs":
        desk.cut("a")
    for night in range(2):
        desk.nights(1, stays, listed(10 + night))
        desk.restart()
        assert desk.world.backup.find("vms", (uuid(10 + night),))
    kept = [row.port for row in desk.world.backup.find("ips", (PLAIN_SUBNET, "10.0.0.2"))]
    assert kept == ["port-2"] * (then != "is deleted")
    desk.rebuild()
    assert desk.read("port", "port-2").startswith("absent" if then == "is deleted" else "unknown")


def test_that_ends_once_the_operator_says_that_the_guest_is_another():
    desk = Nights(PLACES, listed(1), listed(2, "102"), hosts=())
    desk.join("a", guest(1, "a"), guest(2, "a"), made_up=True)
    desk.nights(1, PLACES, listed(1))
    match(desk, reported=uuid(2), new=True)
    desk.nights(1, PLACES, listed(1), listed(3))
    assert not desk.world.backup.find("vms", ("102",))


def plain(port=None, address=None, **more):
    """The second guest's rows, with other cells for its port or its address. False leaves the row out."""
    own = listed(2, "102", port or None, **more)
    if address is not None:
        own |= rows(ips=[{"subnet": PLAIN_SUBNET, "ip": "10.0.0.2"} | address])
    return merged(PLACES, listed(1), own | ({"ports": []} if port is False else {}))


TIES = {
    "the address names no port": {"address": {}},
    "it names one that has no row": {"address": {"port": "other"}},
    "the port has no row": {"port": False},
    "the port has no VM": {"port": {"vm": ""}},
    "it has no MAC": {"port": {"mac": ""}},
    "it has neither": {"port": {"vm": "", "mac": ""}},
    "it has no MAC, and its VM no row": {"port": {"vm": "other", "mac": ""}},
    "it has a MAC, and its VM no row": {"port": {"vm": "other"}},
    "the VM has no UUID": {"uuid": ""},
}


@pytest.mark.parametrize("lost", TIES)
@pytest.mark.parametrize("is_joined", [True, False])
def test_whichever_tie_of_a_guest_to_its_address_is_lost_no_release_frees_that(lost, is_joined):
    known = {"uuid": uuid(2) * is_joined}
    desk = Nights(plain(**known), hosts=())
    desk.join("a", guest(1, "a"), guest(2, "a"), made_up=True)
    desk.join("b")
    desk.nights(2, plain(**known | TIES[lost]))
    desk.rebuild()
    for what in (requests.Seal(), requests.Release()):
        Desk.decide(desk, what)
        desk.run(2)
    assert (refusal(desk, ip="10.0.0.2"), refusal(desk, "control", ip="10.0.0.3")) == ("ip-taken", "")


@pytest.mark.parametrize("change", ["deleted", "unplugged", "renumbered", "given to another"])
def test_an_address_that_the_database_keeps_for_its_project_passes(change):
    desk = Nights(plain(uuid=uuid(2)), hosts=())
    desk.join("a", guest(1, "a"), own := guest(2, "a"), made_up=True)
    good, listed_now = desk.state.backup.id, plain(change != "unplugged" and None, {}, uuid=uuid(2))
    if change == "deleted":
        desk.report("a", removed=own, why="deleted", made_up=True)
        listed_now = merged(PLACES, listed(1), {"ips": listed_now["ips"][-1:]})
    elif change == "unplugged":
        desk.report("a", removed={"ports": own["ports"]}, why="deleted", made_up=True)
    elif change == "given to another":
        listed_now = plain(address={"port": "port-1"}, uuid=uuid(2))
    if change in ("renumbered", "given to another"):
        listed_now = merged(listed_now, rows(ips=[{"subnet": PLAIN_SUBNET, "ip": "10.0.0.9", "port": "port-2"}]))
    desk.night(listed_now)
    kept = [attribute(row, "held_for") for row in desk.world.backup.find("ips", (PLAIN_SUBNET, "10.0.0.2"))]
    # A card that hides its addresses may still use its former one, since the dump may be a stale one.
    assert desk.state.backup.id != good and kept == ["", *["port-2"] * (change == "renumbered")]


@pytest.mark.parametrize("earlier", ["old", "web"])
def test_an_address_that_was_once_seen_deleted_is_guarded_when_it_is_given_again(earlier):
    desk = Nights(OTHERS, old := vm(earlier, "a", ip="10.0.0.2"))
    desk.join("a", old)
    desk.report("a", removed=old, why="deleted")
    card = rows(ports=[{"port": "web-port", "host": "a", "vm": "web", "unseen": "ips"}])
    desk.report("a", added=vm("web", "a") | card)
    desk.nights(2, OTHERS, vm("web", "a", ip="10.0.0.2"))
    good = desk.state.backup.id
    desk.night(OTHERS, vm("web", "a"))
    assert desk.state.backup.id == good


@pytest.mark.parametrize("lost", ["its row", "its project"])
def test_a_reported_volume_keeps_its_owner(lost):
    def volume(name, project=""):
        return rows(volumes=[{"volume": name, "host": "st", "project": project}])

    rest = merged(rows(hosts=[host_row("st")]), volume("spare", "bolt"), volume("third", "bolt"))
    desk = Nights(rest, volume("disk", "acme"))
    desk.join("st", merged(*map(volume, ("disk", "spare", "third"))))
    for night in range(3):
        desk.nights(1, rest, volume("disk") if lost == "its project" else {}, vm(f"new-{night}", "a"))
        desk.restart()
        assert desk.world.backup.find("vms", (f"new-{night}",))
        assert owners.of_volume(desk.world, "disk") == ["acme"]
    desk.nights(1, rest, volume("disk", "heir"), vm("new-2", "a"))
    assert owners.of_volume(desk.world, "disk") == ["heir"]


@pytest.mark.parametrize(
    ("name", "value"),
    [("kept_back", "10.1.0.2"), ("allocation_pools", "10.1.0.2-10.1.0.9"), ("gateway_ip", "10.1.0.1")],
)
def test_a_reported_subnet_keeps_what_only_the_backup_says_of_it(name, value):
    plain = {"subnet": "t", "network": "m", "cidr": "10.1.0.0/24", "registrar": "b"}
    desk = Nights(OTHERS, rows(subnets=[plain | {name: value}]))
    some = {"kept_back": "10.1.0.7"} if name == "kept_back" else {}
    desk.join("b", told := merged(OTHERS, rows(subnets=[plain | some])))
    for night in range(2):
        desk.nights(1, OTHERS, vm(f"new-{night}", "a"))
        assert desk.world.backup.find("vms", (f"new-{night}",))
        assert [row_fields("subnets", row)[name] for row in desk.world.backup.find("subnets", ("t",))] == [value]
    desk.report("b", removed={"subnets": told["subnets"]}, why="deleted")
    desk.nights(1, OTHERS)
    assert not desk.world.backup.find("subnets", ("t",))


def test_a_vm_that_only_a_backup_named_is_carried_over_until_its_host_answers():
    desk = Nights(OTHERS)
    desk.join("a")
    desk.cut("a")
    desk.nights(1, OTHERS, vm("web", "a", ip="10.0.0.2"))
    for night in range(2):
        desk.nights(1, OTHERS, vm(f"new-{night}", "b"))
        assert desk.world.backup.find("vms", (f"new-{night}",))
        assert desk.world.backup.find("vms", ("web",)) and desk.world.backup.find("ips", ("s", "10.0.0.2"))
    desk.connect("a")
    desk.report("a")
    desk.nights(1, OTHERS)
    assert not desk.world.backup.find("vms", ("web",))


def test_a_reported_card_keeps_a_further_address_that_a_dump_drops_with_its_port():
    rest, card = merged(*(vm(f"vm-{n}", "b") for n in range(5))), {"port": "web-port", "host": "a", "vm": "web"}
    desk = Nights(rest, web := vm("web", "a", ip="10.0.0.2"), addresses("10.0.0.3"))
    desk.join("a", vm("web", "a") | rows(ports=[card | {"unseen": "ips"}]))
    desk.nights(1, rest, web | {"ports": []})
    assert not desk.world.backup.find("ports", ("web-port",))
    assert [row_fields("ips", row)["held_for"] for row in desk.world.backup.find("ips", ("s", "10.0.0.3"))] == [
        "web-port"
    ]


@pytest.mark.parametrize("lost", ["its row", "its backend_id"])
def test_a_volume_that_its_node_has_under_another_id_keeps_its_owner(lost):
    def volume(name, **more):
        return rows(volumes=[{"volume": name, "host": "st"} | more])

    rest = merged(rows(hosts=[host_row("st")]), volume("spare", project="bolt"), volume("third", project="bolt"))
    desk = Nights(rest, volume("disk", project="acme", backend_id="moved"))
    desk.join("st", merged(*map(volume, ("moved", "spare", "third"))))
    for night in range(2):
        desk.nights(1, rest, volume("disk", project="acme") if lost != "its row" else {}, vm(f"new-{night}", "a"))
        assert desk.world.backup.find("vms", (f"new-{night}",))
        assert owners.of_volume(desk.world, "moved") == ["acme"]


def test_what_is_carried_over_for_a_silent_host_makes_no_honest_backup_look_small():
    def of(day):
        return merged(*(vm(f"{day}-{n}", "a", ip=f"10.0.{day}.{n + 1}") for n in range(12)))

    desk = Nights(lasting := merged(*(vm(f"b-{n}", "b", ip=f"10.0.0.{n + 1}") for n in range(12))))
    desk.join("a")
    desk.join("b", lasting)
    desk.cut("a")
    for day in range(1, 8):
        desk.nights(1, lasting, of(day))
        assert desk.world.backup.find("vms", (f"{day}-0",)) and desk.world.backup.find("ips", ("s", "10.0.1.1"))


def test_a_volumes_last_project_and_its_last_user_both_count():
    def volume(name, project=""):
        return rows(volumes=[{"volume": name, "host": "st", "project": project}])

    user = rows(vms=[{"vm": "user", "host": "a", "project": "seller"}])
    use = rows(attachments=[{"volume": "disk", "vm": "user", "host": "a"}])
    rest = merged(rows(hosts=[host_row("st")]), volume("spare", "bolt"), volume("third", "bolt"), user)
    desk = Nights(rest, volume("disk", "buyer"))
    desk.join("st", merged(*map(volume, ("disk", "spare", "third"))))
    desk.join("a", user, use)
    desk.report("a", removed=use, why="deleted")
    desk.night(rest)
    assert not desk.world.backup.find("volumes", ("disk",))
    assert owners.of_volume(desk.world, "disk") == ["buyer", "seller"]


@pytest.mark.parametrize("ip", ["10.0.0.2", ""])
def test_a_vm_that_only_a_backup_named_keeps_its_volume_too(ip):
    desk = Nights(rest := merged(OTHERS, DISK, vm("user", "b", volume="spare")))
    desk.join("a")
    desk.cut("a")
    desk.nights(1, rest, vm("web", "a", ip=ip, volume="disk"))
    for night in range(2):
        desk.nights(1, rest, vm(f"new-{night}", "b"))
        assert desk.world.backup.find("vms", (f"new-{night}",)) and len(desk.world.backup.find("vms", ("web",))) == 1
        assert [row.vm for row in desk.world.backup.find("attachments", ("disk",))] == ["web"]


@pytest.mark.parametrize("had_an_agent", [True, False])
def test_a_dump_alone_drops_no_vm_of_a_host_that_nobody_hears(had_an_agent):
    desk = Nights(OTHERS, vm("web", "a", ip="10.0.0.2"))
    if had_an_agent:
        desk.join("a")
        desk.cut("a")
    desk.nights(1, OTHERS, vm("new", "b"))
    if not desk.world.backup.find("vms", ("new",)):
        raise RuntimeError("the backup was to be taken")
    assert desk.world.backup.find("ips", ("s", "10.0.0.2"))


def test_subnets_that_are_carried_over_make_no_honest_backup_look_small():
    def subnets(count):
        plain = ({"subnet": f"t{n}", "network": f"m{n}", "cidr": f"10.2.{n}.0/24"} for n in range(count))
        return rows(subnets=[each | {"registrar": "b", "gateway_ip": each["cidr"][:-4] + "1"} for each in plain])

    desk = Nights(OTHERS, subnets(40))
    desk.join("b", OTHERS, subnets(40))
    for count in (30, 23, 17, 13):
        desk.nights(1, OTHERS, subnets(count), vm(f"new-{count}", "a"))
        assert (
            desk.world.backup.find("vms", (f"new-{count}",)) and len(desk.world.backup.find("subnets", ("t39",))) == 1
        )
