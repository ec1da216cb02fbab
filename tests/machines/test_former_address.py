"""A stopped VM's port is renumbered, and another gets its former address: from dnsmasq's files to the verdict."""

import io
import json

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.network import dnsmasq
from rollcall.export.archive import Archive
from rollcall.model import requests
from rollcall.model.tables import make_row
from rollcall.replica.queries import census
from rollcall.replica.store import archive
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import NETWORK, SUBNET

OLD, NEW, MAC, HEIRS_MAC = "10.1.0.5", "10.1.0.6", "02:00:00:00:00:01", "02:00:00:00:00:02"
RENUMBERED = {NEW: MAC, OLD: HEIRS_MAC}


def guest(name, host, mac, power, **more):
    return rows(
        vms=[{"vm": name, "host": host, "power": power, "manager": "nova", **more}],
        ports=[{"port": f"{name}-port", "host": host, "vm": name, "mac": mac, "owned_by": "flows"}],
        ips=[{"subnet": SUBNET, "ip": OLD, "port": f"{name}-port", "host": host}],
    )


STOPPED, HEIR = guest("one", "a", MAC, "stopped"), guest("heir", "b", HEIRS_MAC, "running")


class Cloud:
    def __init__(self, folder, is_registrar):
        self.described = settings.Dnsmasq(directory=str(folder), registrar=is_registrar)
        self.file = folder / NETWORK / "host"
        self.file.parent.mkdir()
        subnet = {"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24"}
        self.desk = Desk(rows(hosts=[*map(host_row, ("a", "b", "sw"))], subnets=[subnet]))
        self.desk.join("a", STOPPED)
        self.desk.join("b")
        self.desk.connect("sw")
        self.source, self.told = dnsmasq.Dnsmasq("sw", self.described), {}
        self.lists({OLD: MAC})

    def lists(self, entries):
        self.file.write_text("".join(f"{mac},name,{ip}\n" for ip, mac in entries.items()))
        reading = self.source.read()
        own = make_row("hosts", host_row("sw") | {"omits": reading.about_host["omits"]})
        told, self.told = self.told, reading.tables | {"hosts": [own]}
        self.desk.report("sw", without(self.told, told), without(told, self.told))

    def reads(self):
        """Also after a restart, in lists, and for a request."""
        self.desk.settle()
        state = self.desk.read("ip", OLD, SUBNET)
        self.desk.restart()
        world = self.desk.world
        listed = census.take(world, "ips")
        (label,) = (label for at, label in enumerate(listed.label) if listed.key(world, at) == (SUBNET, OLD))
        assert self.desk.read("ip", OLD, SUBNET) == state and state.startswith(census.LABELS[label][0])
        assert self.desk.provision(f"at-{world.state.index}", subnet=SUBNET, ip=OLD).outcome == "refused"
        return state

    def is_in_conflict(self):
        return "conflict" in self.reads()


def without(tables, others):
    return {table: kept for table in tables if (kept := [r for r in tables[table] if r not in others.get(table, ())])}


@pytest.fixture(params=[False, True], ids=["witness", "registrar"])
def cloud(request, tmp_path, monkeypatch):
    monkeypatch.setattr(dnsmasq, "_ranges", lambda *_: [dnsmasq.Range("10.1.0.0/24", "", "")])
    monkeypatch.setattr(dnsmasq, "_servers", lambda _: ({}, []))
    monkeypatch.setattr(dnsmasq.witnesses, "add_surroundings", lambda *_: None)
    return Cloud(tmp_path, request.param)


@pytest.fixture
def passed_on(cloud):
    cloud.lists({NEW: MAC})
    cloud.lists(RENUMBERED)
    cloud.desk.report("b", HEIR)
    return cloud


def test_the_former_address_is_the_heirs_alone(passed_on):
    assert (passed_on.reads(), passed_on.desk.read("scope", "cloud")) == ("live", "complete")
    archive.write(passed_on.desk.world, file := io.BytesIO())
    list((read := Archive([file.getvalue()])).members())
    others = json.loads(read.manifest_text)["unshown"]["ips"]
    assert [row["port"] for row in others if "outdated" in row] == ["one-port"]


def test_the_heir_may_report_before_dhcp(cloud):
    cloud.desk.report("b", HEIR)
    assert cloud.is_in_conflict()
    cloud.lists(RENUMBERED)
    assert cloud.reads() == "live"


@pytest.mark.parametrize(
    "entries", [{OLD: HEIRS_MAC}, {OLD: MAC}, {OLD: MAC, NEW: MAC}, {OLD: HEIRS_MAC, NEW: "02:00:00:00:00:03"}]
)
def test_it_is_a_conflict_unless_dhcp_has_renumbered_the_stopped_vm(passed_on, entries):
    passed_on.reads()
    passed_on.lists(entries)
    assert passed_on.is_in_conflict()


@pytest.mark.parametrize("how", [{"power": "running"}, {"power": "stopped", "saved": "true"}])
def test_a_guest_that_runs_or_is_suspended_may_still_use_it(passed_on, how):
    changed = guest("one", "a", MAC, **how)
    passed_on.desk.report("a", without(changed, STOPPED), without(STOPPED, changed))
    assert passed_on.is_in_conflict()
    passed_on.desk.report("a", without(STOPPED, changed), without(changed, STOPPED))
    assert passed_on.reads() == "live"


def test_a_retired_servers_word_ends(passed_on):
    passed_on.desk.cut("sw")
    passed_on.desk.run(60)
    passed_on.desk.decide(requests.Retire(hosts=["sw"]))
    assert "conflict" in passed_on.desk.read("ip", OLD, SUBNET)


def test_it_is_not_given_out_once_the_heir_has_gone(passed_on):
    passed_on.desk.report("b", removed=HEIR, why="deleted")
    passed_on.lists({NEW: MAC})
    passed_on.desk.settle()
    passed_on.desk.decide(requests.Release(subnet=SUBNET))
    assert passed_on.reads() != "absent"


def test_an_agent_that_did_not_see_the_renumbering_knows_it_too(passed_on):
    passed_on.source = dnsmasq.Dnsmasq("sw", passed_on.described)
    passed_on.lists(RENUMBERED)
    assert passed_on.reads() == "live"
