"""Under OVN, no host reads fenced while neutron's server may run anywhere."""

import pytest

from rollcall.model import requests
from rollcall.model.views import ReplicaView
from rollcall.replica.queries import status
from tests.ledger.desk import Desk, host_row, rows

REPLICA = ReplicaView(replica=0, role="leader", term=1, leader=0, serving=True)


def cloud(roles="neutron-server"):
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("sw-ovn"), host_row("sw-control") | {"roles": roles}]))
    desk.join("hv1")
    desk.join("sw-ovn")
    return desk


def fenced(desk):
    names = {view.host for view in status.hosts(desk.world) if view.fenced}
    assert status.host_view(desk.world, "hv1").fenced == ("hv1" in names)
    assert status.status(desk.world, REPLICA, False, {}).hosts["fenced"] == len(names)
    return names


@pytest.mark.parametrize("host", ["sw-control", "sw-ovn"])
def test_a_server_that_runs_unfences_every_host_until_it_is_held(host):
    desk = cloud()
    desk.join("sw-control")
    desk.report(host, legacy=["neutron-api"])
    assert not fenced(desk)
    desk.report(host, legacy=["neutron-dhcp-agent"])
    assert fenced(desk) == {"hv1", "sw-ovn", "sw-control"} - {host}


@pytest.mark.parametrize("decision", [requests.Retire, requests.Attest])
def test_so_does_a_silent_controller_until_an_operator_vouches_for_it(decision):
    desk = cloud()
    assert not fenced(desk)
    desk.decide(decision(hosts=["sw-control"]))
    assert fenced(desk) == {"hv1", "sw-ovn"}


def test_without_ovn_it_unfences_only_its_own_host():
    desk = cloud(roles="")
    desk.join("sw-control", legacy=["neutron-api"])
    assert fenced(desk) == {"hv1", "sw-ovn"}
