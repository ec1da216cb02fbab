"""An id that a source made up is joined to the backup's, or else whatever it might be is held."""

from random import Random

import pytest

from rollcall.model import blocks, requests
from rollcall.model.made_up import all_as_reported
from rollcall.model.protocol.agent import Hold, Holding
from rollcall.model.tables import make_row
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows import renaming
from rollcall.replica.queries import diff
from rollcall.replica.queries.queue import queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import HOSTS, SUBNET, card, cloud, fields, guest, listed, load, mac, refusal, states, uuid
from tests.machines.samples import some_uuid
from tests.sim.truth import merged

either_first = pytest.mark.parametrize("backup_first", [True, False])


def is_complete(desk):
    return Scopes(desk.world).get("cloud").state == "complete"


def match(desk, **terms):
    id = f"match-{desk.world.state.index}"
    desk.commit(entries.Decide("operator", requests.Decision(id=id, what=requests.Match(**terms))))
    while id not in desk.world.state.operator.decided:
        desk.carry_on()
    return next(filter(None, desk.world.state.operator.decided[id]))


def offered(desk):
    return [command for item in queue(desk.world) if item.cause == "lookalikes" for command in item.commands]


def both_answers(reported, listed):
    return [f"rollcall match {reported} {listed}", f"rollcall match {reported} --new"]


@either_first
@pytest.mark.parametrize("interface", ["", some_uuid("interface")])
@pytest.mark.parametrize(
    ("id", "more"),
    [
        (uuid(1), {}),
        (uuid(1).upper().replace("-", ""), {}),
        ("101", {"UUID": uuid(1)}),
        (uuid(9), {"vm_uuid": uuid(1)}),
    ],
)
def test_one_guest_is_one_vm_and_one_port_under_the_backups_ids(backup_first, interface, id, more):
    desk = cloud(listed(1, id, **more), backup_first, a=guest(1, "a", pinned=True, interface=interface))
    for _ in range(2):
        assert (states(desk, "vm"), states(desk, "port")) == ({id: "live"}, {"port-1": "live"})
        assert (fields(desk, "port", "port-1")["vm"], fields(desk, "ip", "10.0.0.1", SUBNET)["port"]) == (id, "port-1")
        assert (desk.read("vm", uuid(1)), fields(desk, "vm", uuid(1))["vm"]) == ("live", id)
        assert (is_complete(desk), queue(desk.world), diff.diff(desk.world, "", 10).differences) == (True, [], [])
        desk.restart()
    assert refusal(desk, vm=uuid(1), host="b") == "vm-exists"


@either_first
def test_an_address_is_filed_under_the_backups_subnet_and_agrees_with_a_binding_to_the_backups_port(backup_first):
    subnet = {"subnet": "net-7", "network": "front", "cidr": "10.0.0.0/24", "registrar": "sw"}
    address = {"subnet": "net-7", "ip": "10.0.0.1", "port": "port-1"}
    places = rows(hosts=[host_row(name) for name in HOSTS], subnets=[subnet])
    held = {"a": guest(1, "a", pinned=True), "sw": rows(subnets=[subnet], ips=[address | {"host": "sw"}])}
    desk = cloud(listed(1) | rows(ips=[address]), backup_first, places, **held)
    assert (states(desk, "ip", subnet="net-7"), states(desk, "ip", subnet=SUBNET)) == ({"10.0.0.1": "live"}, {})
    assert is_complete(desk)


@either_first
@pytest.mark.parametrize(("own_range", "outcome"), [("10.9.0.0/24", "refused"), ("10.0.0.0/24", "created")])
def test_an_address_that_fits_no_range_of_its_network_may_be_on_any(backup_first, own_range, outcome):
    """The guest has 10.0.0.1 on the bridge of `front`. If that does not fit, the bridge may carry `back` as well."""
    subnets = [
        {"subnet": SUBNET, "network": "front", "cidr": own_range},
        {"subnet": "back-v4", "network": "back", "cidr": "10.0.0.0/24"},
    ]
    places = rows(hosts=[host_row(name) for name in HOSTS], subnets=subnets)
    desk = cloud({}, backup_first, places, a=guest(1, "a", pinned=True))
    desk.decide(requests.Seal())
    for name in ("first", "after a restart"):
        assert desk.provision(name, subnet="back-v4", ip="10.0.0.1", host="b").outcome == outcome
        assert desk.provision(f"{name}, any", subnet="back-v4", host="b").outcome == "created"
        desk.restart()
        outcome = "refused"


def test_a_mac_is_compared_however_it_is_spelled():
    desk = cloud(listed(171, port={"mac": "52-54-00-7E-00-AB"}), a=guest(171, "a"))
    assert states(desk, "port") == {"port-171": "live"}


def test_another_backup_gives_other_ids_and_the_agent_is_always_told_its_own():
    held = guest(1, "a", pinned=True)
    desk = cloud(listed(1, "101", uuid=uuid(1)), a=held)
    own = held["ports"][0][0]
    for name, backup, vm, port in (("c", listed(1, "7", uuid=uuid(1)), "7", "port-1"), ("d", {}, uuid(1), own)):
        recalled = blocks.decode(renaming.as_agent_has_them(desk.world, desk.source("a")))
        assert recalled == held | rows(hosts=[host_row("a")])
        load(desk, backup, name=name)
        desk.roll_call()
        assert (states(desk, "vm"), states(desk, "port")) == ({vm: "live"}, {port: "live"})
    desk.report("a", removed=held, why="deleted", made_up=True)
    desk.roll_call()
    assert states(desk, "vm") == {uuid(1): "absent"}


def test_a_hold_that_began_before_the_join_lasts_until_its_agent_ends_it():
    desk = cloud({}, a=guest(1, "a"))
    desk.report("a", removed=guest(1, "a"), holding=Holding(9, holds=[Hold("vms", uuid(1))]), made_up=True)
    load(desk, listed(1, "101", uuid=uuid(1)), name="c")
    desk.roll_call()
    assert [desk.read(*name) for name in (("vm", "101"), ("port", "port-1"))] == ["unknown moving"] * 2
    desk.report("b", guest(1, "b"), made_up=True)
    desk.report("a", holding=Holding(9), made_up=True)
    desk.report("b", removed=guest(1, "b"), why="deleted", made_up=True)
    desk.roll_call()
    assert (states(desk, "vm"), is_complete(desk)) == ({"101": "absent"}, True)


LIKENESSES = {
    "its MAC": (listed(1, "101"), {}),
    "its domain's name": (listed(1, "101", {"mac": ""}, name="i-1"), {}),
    "a UUID in its XML": (listed(1, uuid(9), {"mac": ""}), {"metadata": f"<s xmlns='urn:s' id='{uuid(9)}'/>"}),
    "a card with no MAC on record": (listed(1, port={"mac": ""}), {}),
}


@either_first
@pytest.mark.parametrize("likeness", LIKENESSES)
def test_a_likeness_holds_all_that_it_might_be_until_one_command_joins_them(backup_first, likeness):
    backup, options = LIKENESSES[likeness]
    vm = backup["vms"][0][0]
    desk = cloud(backup, backup_first, a=guest(1, "a", **options))
    desk.decide(requests.Release())
    assert (states(desk, "port")["port-1"], states(desk, "ip")) == ("unknown", {"10.0.0.1": "unknown"})
    assert (refusal(desk, ip="10.0.0.1"), is_complete(desk)) == ("ip-taken", False)
    assert Scopes(desk.world).get(f"subnet:{SUBNET}").state == "open"
    if is_weak := likeness.startswith("its "):
        assert (offered(desk), match(desk).count) == (both_answers(uuid(1), vm), 0)
    else:
        assert offered(desk) == ["rollcall match --all"]
    match(desk, never_reused=is_weak)
    for _ in range(2):
        assert (states(desk, "vm", project="acme"), states(desk, "port")) == ({vm: "live"}, {"port-1": "live"})
        assert (states(desk, "ip"), is_complete(desk), queue(desk.world)) == ({"10.0.0.1": "reserved"}, True, [])
        desk.restart()


def test_a_vm_that_may_be_running_under_another_id_keeps_its_volume():
    backup = merged(listed(1, "101"), rows(attachments=[{"volume": "data", "vm": "101"}]))
    desk = cloud(backup, a=guest(1, "a"), st=rows(volumes=[{"volume": "data", "host": "st"}]))
    assert (states(desk, "attachment"), refusal(desk, volume="data")) == ({"101": "unknown"}, "volume-taken")


def test_a_backup_with_nothing_to_go_by_might_be_any_guest():
    desk = cloud(listed(1, "101", {"mac": ""}), a=merged(guest(1, "a"), guest(2, "a")))
    assert (desk.read("vm", "101"), match(desk).count) == ("unknown unconfirmed", 0)
    assert match(desk, reported=uuid(1), listed="102").code == "not-in-backup"
    assert match(desk, reported="nobody", listed="101").code == "not-made-up"
    match(desk, reported=uuid(1), listed="101")
    assert match(desk, reported=uuid(2), listed="101").code == "already-reported"
    assert states(desk, "vm") == {"101": "live", uuid(2): "live"}
    match(desk, reported="101", new=True)  # The operator was wrong.
    match(desk, new=True)
    assert (states(desk, "vm"), is_complete(desk)) == ({"101": "absent", uuid(1): "live", uuid(2): "live"}, True)
    match(desk, reported=uuid(2), listed="101")
    assert offered(desk)[0] == "rollcall match --all"  # Its card is no longer taken for new.
    match(desk, reported="101", new=True)
    load(desk, listed(1, "101", {"mac": ""}), name="c")  # They were only newer than the one before.
    desk.roll_call()
    assert desk.read("vm", "101") == "unknown unconfirmed"


def test_a_vm_whose_domain_the_backup_names_is_not_the_one_that_has_its_name_and_mac_now():
    desk = cloud(listed(1, "101", name="i-1", uuid=uuid(9)), a=guest(1, "a"))
    match(desk)
    assert (states(desk, "vm"), fields(desk, "vm", uuid(1))["project"]) == ({"101": "unknown", uuid(1): "live"}, "")
    assert offered(desk)[0] == f"rollcall match {uuid(1)} 101"  # It may have been reinstalled.
    match(desk, new=True)
    assert (states(desk, "vm"), fields(desk, "vm", uuid(1))["project"]) == ({"101": "absent", uuid(1): "live"}, "")


def test_what_is_not_unique_is_not_joined():
    twins = merged(listed(1, "101", uuid=uuid(1)), listed(2, "102", {"mac": mac(1)}, uuid=uuid(1)))
    desk = cloud(twins, a=guest(1, "a"))
    assert match(desk).count == 0
    assert states(desk, "vm") == {"101": "unknown", "102": "unknown", uuid(1): "live"}
    assert offered(desk)[0] == f"rollcall match {uuid(1)} 101"


def test_two_cards_with_one_mac_are_told_apart_by_their_networks():
    other = rows(ports=[{"port": "port-back", "vm": uuid(1), "network": "back", "mac": mac(1)}])
    desk = cloud(merged(listed(1), other), a=guest(1, "a", card(1) + card(1).replace("br0", "br1")))
    assert desk.read("port", "port-1") == desk.read("port", "port-back") == "unknown unconfirmed"
    match(desk)
    assert (fields(desk, "port", "port-1")["bridge"], fields(desk, "port", "port-back")["bridge"]) == ("br0", "br1")


def test_no_guest_is_taken_for_a_vm_that_may_be_on_a_host_which_has_not_answered():
    desk = cloud(listed(1, "101", host="dark"), a=guest(1, "a"))
    assert (offered(desk), match(desk).count) == ([], 0)


@pytest.mark.parametrize("seed", range(12))
def test_it_reads_as_if_the_machines_knew_the_backups_ids_whenever_that_comes(seed):
    """Two stores hear one story. One is told the true ids. The other loses its backup and gets it again meanwhile."""
    random, numbers = Random(seed), range(1, 7)
    backup = merged(*(listed(n, f"vm-{n}", uuid=uuid(n)) for n in numbers))
    where = {n: {"a"} for n in numbers}
    true = {uuid(n): f"vm-{n}" for n in numbers} | {guest(n, "a")["ports"][0][0]: f"port-{n}" for n in numbers}

    def known(tables):
        return {
            table: [(*(true.get(c, c) for c in row[:-1]), row[-1]) for row in each] for table, each in tables.items()
        }

    held = merged(*(guest(n, "a", pinned=n % 2) for n in numbers))
    plain, told = cloud(backup, a=held), cloud(backup, a=known(held))
    for step in range(25):
        n, host, why = random.choice(numbers), random.choice(HOSTS), random.choice(["migrated", "deleted", ""])
        own, leaves = guest(n, host, pinned=n % 2), host in where[n]
        where[n] ^= {host}
        for desk, tables, id in ((plain, own, uuid(n)), (told, known(own), f"vm-{n}")):
            holding = Holding(9, holds=[Hold("vms", id, "", step)] * (leaves and why != "deleted"))
            change = {"removed": tables, "why": why} if leaves else {"added": tables}
            desk.report(host, **change, holding=holding, made_up=desk is plain)
            if step % 3 == 0:
                desk.roll_call()
        if step == 8:
            load(plain, name="empty")
        if step == 16:
            load(plain, backup, name="again")
            load(told, backup, name="again")
            plain.restart() if seed % 2 else None
        for kind in ("vm", "port", "ip") if step >= 16 else ():
            assert states(plain, kind) == states(told, kind)
            assert all(fields(plain, "vm", f"vm-{n}")["host"] == fields(told, "vm", f"vm-{n}")["host"] for n in numbers)


def test_an_attribute_that_only_looks_like_the_stores_note_is_left_alone():
    row = make_row("vms", {"vm": "v", "reported_vm": "other"})
    assert all_as_reported({"vms": [row]}) == {"vms": [row]}


def test_many_hosts_are_renamed_a_few_at_a_time_and_nothing_is_known_meanwhile():
    numbers = range(1, 11)
    backup = merged(*(listed(n, f"vm-{n}", host=f"h{n}", uuid=uuid(n)) for n in numbers))
    desk = cloud({}, **{f"h{n}": guest(n, f"h{n}") for n in numbers})
    desk.run(1)
    load(desk, backup, name="c", renamed=False)
    desk.report("h10", guest(1, "h10"), removed=guest(10, "h10"), why="deleted", made_up=True)
    desk.restart()
    assert (set(states(desk, "vm").values()), Scopes(desk.world).get("cloud").state) == ({"unknown"}, "blocked")
    desk.run(1)
    desk.roll_call()
    assert states(desk, "vm") == {f"vm-{n}": "live" for n in numbers} | {"vm-1": "unknown", "vm-10": "absent"}
