"""Ports on hv2, which is cut off at the first repair, have been renumbered or have left a group. Then hv2 returns."""

from types import SimpleNamespace

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import allowed_addresses, firewall
from tests.real.cloud.test_groups_at_the_edges import Groups
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

# Each guest's host, the end of its address, and its groups.
GUESTS = {
    "db": ("hv1", 50, "db"),
    "cache": ("hv1", 52, "cache"),
    "anchor": ("hv1", 51, "web"),
    "last": ("hv1", 53, "app"),
    "steady": ("hv2", 10, "web"),
    "renumbered": ("hv2", 11, "web"),
    "leaver": ("hv2", 12, "web"),
    "quitter": ("hv2", 13, "app"),
}
NEW = "198.51.100.111"


def look(tenant):
    return SimpleNamespace(
        groups={label: tenant.groups_of(label) for label in tenant.vms},
        offered={label: tenant.offered(label) for label in tenant.vms},
        admitted=tenant.admitted("db", 5432),
    )


def has_followed(tenant, node):
    """Of the groups that hv2's ports have had, only `other` admits no TCP port."""
    rules = [rule for label in ("leaver", "quitter") for _, rule in firewall(node, tenant.port(label)["id"])]
    return any(ip == NEW for _, ip in allowed_addresses(node)) and not any("tp_dst=" in rule for rule in rules)


@pytest.fixture(scope="module")
def outcome(cloud, operator):
    with setting_up():
        tenant, dark = Groups(cloud), cloud.hypervisors["hv2"]
        tenant.image, tenant.flavor = tenant.create_image(), tenant.create_flavor("tiny", 64)
        tenant.blue = tenant.create_network("blue", "198.51.100.0/25")
        groups = tenant.groups = {name: tenant.group(name) for name in ("web", "db", "other", "app", "cache")}
        tenant.admit(groups["db"], 5432, remote_group_id=groups["web"])
        tenant.admit(groups["cache"], 6379, remote_group_id=groups["app"])
        tenant.admit(groups["web"], 443)
        tenant.admit(groups["app"], 8080)
        together(*(lambda label=label: tenant.start(label, *GUESTS[label]) for label in GUESTS))
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        tenant.set_port("renumbered", fixed_ips=[{"ip_address": NEW}])
        for label in ("leaver", "quitter"):
            tenant.set_port(label, security_groups=[groups["other"]])
        meant = {"198.51.100.51", "198.51.100.10", NEW}, {"198.51.100.53"}
        wait_for("the changes", lambda: (tenant.admitted("db", 5432), tenant.admitted("cache", 6379)) == meant)
        wait_for("DHCP", lambda: NEW in tenant.dhcp(tenant.blue, "host"))
        wait_for("the ports' own host", lambda: has_followed(tenant, dark))
        before = look(tenant)
        dark.cut()
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump, silent=[dark])
        operator.hold(silent=[dark])
        repair = operator.export("first", tenant.dump, "--isolated=hv2")
        cloud.controller.run("ip", "rule", "add", "to", dark.address, "ipproto", "tcp", "sport", 5672, "blackhole")
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons([cloud.hypervisors["hv1"], cloud.network, cloud.storage])
        first = look(tenant)
        tenant.delete("last")
        del tenant.vms["last"]
        wait_for("its address to go", lambda: not tenant.admitted("cache", 6379))
        dark.heal()
        operator.wait_for_hosts()
        operator.hold()
        cloud.stop_control_plane()
        operator.wait_until_complete()
        operator.apply(operator.export("second", operator.dump_again()))
        cloud.controller.run("ip", "rule", "del", "to", dark.address, "ipproto", "tcp", "sport", 5672, "blackhole")
        cloud.start_control_plane()
        cloud.start_daemons()
        return SimpleNamespace(before=before, first=first, second=look(tenant))


def test_the_first_repair_admits_the_same_addresses(outcome):
    assert outcome.first.admitted == outcome.before.admitted


@pytest.mark.parametrize("repair", ["first", "second"])
@pytest.mark.parametrize("label", ["steady", "renumbered"])
def test_dhcp_offers_a_guest_just_the_address_that_it_has(outcome, label, repair):
    assert getattr(outcome, repair).offered[label] == outcome.before.offered[label]


@pytest.mark.parametrize("label", ["steady", "renumbered"])
def test_a_member_keeps_its_group(outcome, label):
    assert outcome.second.groups[label] == {"web"}


@pytest.mark.parametrize(("label", "group"), [("leaver", "web"), ("quitter", "app")])
def test_a_former_member_stays_out(outcome, label, group):
    """Between the repairs, app has lost its last member, and web has not."""
    assert group not in outcome.second.groups[label]


@pytest.mark.parametrize("label", ["db", "cache"])
def test_a_vm_that_admits_its_former_group_keeps_its_own(outcome, label):
    assert label in outcome.second.groups[label]
