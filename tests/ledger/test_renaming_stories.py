"""Guests come, move and go while backups and matches rename them. No entry may fail, and no row be lost."""

from random import Random

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.source import unnamed_disks
from rollcall.model import blocks, requests
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows import renaming
from rollcall.replica.queries import diff
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import HOSTS, card, cloud, listed, load, mac, states, uuid
from tests.machines.samples import DOMAIN, some_uuid
from tests.sim.truth import merged

GUESTS = (1, 2, 3)


def some_guest(dice, number, host):
    serial = dice.choice(["", some_uuid("serial", number)])
    disk = f"<disk type='block'><source dev='/dev/san/{number}'/><target dev='vdb'/><serial>{serial}</serial></disk>"
    devices = card(number, dice.random() < 0.5, dice.choice(["", some_uuid("card", number)])) + dice.choice(["", disk])
    xml = DOMAIN.format(engine="qemu", name=f"i-{number}", vm=uuid(number), metadata="", devices=devices)
    heard = {mac(number): [f"10.0.0.{number}"] * dice.randrange(2)}
    describer = Describer(host, {"br0": dice.choice(["front", "front", "Front"])})
    return describer.describe(parse(xml, dice.choice(["running", "stopped"])), Surroundings(neighbours=heard))


def some_backup(dice):
    parts = []
    for number in dice.sample(GUESTS, dice.randrange(4)):
        vm, volume = dice.choice([uuid(number), f"vm-{dice.choice('ab')}{number}"]), f"v{dice.choice('ab')}{number}"
        known = dice.choice([{}, {"uuid": uuid(number)}, {"uuid": uuid(9)}, {"name": f"i-{number}"}])
        parts.append(listed(number, vm, dice.choice([{}, {"mac": ""}, {"host": ""}]), **known))
        path = dice.choice(["", f"/dev/san/{number}", "/dev/san/1"])
        parts.append(rows(volumes=[{"volume": volume, "path": path}], attachments=[{"volume": volume, "vm": vm}]))
    return merged(*parts)


def lacking(tables, others):
    return {table: left for table in tables if (left := [r for r in tables[table] if r not in others.get(table, ())])}


def as_sets(tables):
    return {table: sorted(found) for table, found in tables.items() if found}


@pytest.mark.parametrize("seed", [*range(8), 50])
def test_any_story(seed):
    dice = Random(seed)
    desk, guests = cloud(some_backup(dice)), {host: {} for host in HOSTS}
    told = {host: rows(hosts=[host_row(host)]) for host in HOSTS}

    def tell(host, why=""):
        seen = list(guests[host].values())
        about = {name: value for each in seen for name, value in each.about_host.items()} | unnamed_disks(seen)
        before, told[host] = told[host], merged(rows(hosts=[host_row(host) | about]), *(each.tables for each in seen))
        desk.report(host, lacking(told[host], before), lacking(before, told[host]), why, made_up=True)

    for step in range(40):
        number, host = dice.choice(GUESTS), dice.choice(HOSTS)
        match dice.choice(["come", "come", "go", "go", "load", "match", "match", "call", "forget", "more", "restart"]):
            case "come":
                guests[host][number] = some_guest(dice, number, host)
                tell(host)
            case "go":
                guests[host].pop(number, None)
                tell(host, dice.choice(["", "migrated", "deleted"]))
            case "load":
                load(desk, some_backup(dice), name=f"b{step}", renamed=dice.random() < 0.5)
            case "match":
                one = {"reported": uuid(number)} | dice.choice([{"new": True}, {"listed": f"vm-a{number}"}])
                what = requests.Match(**dice.choice([{}, {"new": True}, one]))
                desk.commit(entries.Decide("operator", requests.Decision(id=f"m{step}", what=what)))
            case "call":
                desk.roll_call()
                desk.commit(entries.Decide("operator", requests.Decision(id=f"r{step}", what=requests.Release())))
            case "forget":
                desk.forget(desk.state.index)
                desk.world.claims.compact()
            case "more":
                desk.carry_on()
            case "restart":
                desk.restart()
        for host in HOSTS:
            assert as_sets(blocks.decode(renaming.as_agent_has_them(desk.world, desk.source(host)))) == as_sets(
                told[host]
            )
    while desk.state.operator.chores:
        desk.carry_on()
    desk.roll_call()
    diff.diff(desk.world, "", 100)
    for kind in ("vm", "port", "ip", "volume", "attachment"):
        states(desk, kind)
