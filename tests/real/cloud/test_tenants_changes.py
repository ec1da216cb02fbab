"""What tenants change between the dump and the loss. `ROLLCALL_CONTROL=1` takes the dump after the changes instead.

Each test asks that a running guest is as it was. `Outcome.check` also accepts that the report names its VM or port
under a heading that calls for the operator.
"""

import re
from dataclasses import dataclass

import pytest

from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.cloud.groups import ANYONE, Editor
from tests.real.cloud.scene import addresses
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

NEW_ADDRESSES = {"unfiltered": "198.51.100.50", "newcomer": "198.51.100.51"}  # Outside the pool.
NEW_GATEWAY = "203.0.113.14"


class Tenant(Editor):
    """All its guests are on hv1."""

    def before_the_backup(self):
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        self.blue = self.create_network("blue", "198.51.100.0/26")
        self.green = self.create_network("green", "203.0.113.0/28")
        self.set_subnet(self.blue, allocation_pools=[{"start": "198.51.100.2", "end": "198.51.100.40"}])
        self.set_subnet(self.green, allocation_pools=[{"start": "203.0.113.2", "end": "203.0.113.10"}])
        self.db, self.desk = self.group("db"), self.group("desk")
        self.open_rule = self.admit(self.desk, 3389)
        together(
            *(lambda name=name: self.boot(name, "hv1") for name in ("bastion", "bystander", "abuser", "unfiltered")),
            *(lambda name=name: self.boot(name, "hv1", groups=[name]) for name in ("db", "desk")),
            lambda: self.boot("groupless", "hv1"),
            lambda: self.boot("routed", "hv1", network=self.green),
        )
        self.set_port("groupless", security_groups=[])
        self.set_port("unfiltered", security_groups=[], port_security_enabled=False)

    def after_the_backup(self):
        web, admins, vault, shop = map(self.group, ("web", "admins", "vault", "shop"))
        self.admit(self.db, 5432, remote_group_id=web)
        self.admit(vault, 22, remote_group_id=admins)
        self.admit(shop, 443)
        self.api.call("DELETE", "network", f"/security-group-rules/{self.open_rule}")
        self.set_port("bastion", security_groups=[*self.port("bastion")["security_groups"], admins])
        self.set_port("groupless", security_groups=[shop])
        self.set_port("abuser", admin_state_up=False)
        self.set_subnet(self.green, gateway_ip=NEW_GATEWAY)
        together(
            *(lambda name=name: self.boot(name, "hv1", groups=[name]) for name in ("web", "vault")),
            lambda: self.boot("newcomer", "hv1"),
        )
        self.set_port("newcomer", security_groups=[], port_security_enabled=False)
        for label, ip in NEW_ADDRESSES.items():
            self.set_port(label, fixed_ips=[{"ip_address": ip}])

    def seen(self):
        return {
            **{label: self.offered(label) for label in NEW_ADDRESSES},
            "db": self.admitted("db", 5432),
            "groupless": self.admitted("groupless", 443),
            "vault": self.admitted("vault", 22),
            "desk": self.admitted("desk", 3389),
            "abuser": self.is_cut_off("abuser"),
            "routed": re.findall(r"option:router,(\S+)", self.dhcp(self.green, "opts")),
        }

    def meant(self):
        return {
            **{label: {ip} for label, ip in NEW_ADDRESSES.items()},
            "db": addresses(self.port("web")),
            "groupless": {ANYONE},
            "vault": addresses(self.port("bastion")),
            "desk": set(),
            "abuser": True,
            "routed": [NEW_GATEWAY],
        }


@dataclass
class Outcome:
    before: dict
    after: dict
    warned: set

    def check(self, label):
        assert self.after[label] == self.before[label] or label in self.warned


@pytest.fixture(scope="module")
def outcome(cloud, operator):
    with setting_up():
        tenant = Tenant(cloud)
        tenant.before_the_backup()
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        tenant.after_the_backup()
        before = tenant.meant()
        wait_for("the changes to take effect", lambda: tenant.seen() == before)
        wait_for("the address filters to go", lambda: not any(map(tenant.is_filtered, NEW_ADDRESSES)))
        if CONTROL:
            cloud.database.dump(tenant.dump, *LOST_DATABASES)
        names = {label: (vm, tenant.port(label)["id"]) for label, vm in tenant.vms.items()}
        names["routed"] += (f"gateway {NEW_GATEWAY}",)
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        operator.hold()
        operator.wait_until_complete()
        repair = operator.export("repair", tenant.dump)
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons()
        cloud.wait_for_periodic_tasks(cloud.hypervisors["hv1"])
        parts = (repair / "report.txt").read_text().split("\n\n")
        lines = [line for part in parts if not part.startswith(("Added", "Corrected")) for line in part.splitlines()]
        warnings = "\n".join(line for line in lines if "has port security off" not in line)
        return Outcome(before, tenant.seen(), {each for each in names if any(n in warnings for n in names[each])})


@pytest.mark.parametrize("label", NEW_ADDRESSES)
def test_dhcp_goes_on_giving_a_port_without_port_security_its_address(outcome, label):
    outcome.check(label)


def test_a_newer_rule_that_names_a_group_still_admits_its_members(outcome):
    assert outcome.after["db"] == outcome.before["db"]


def test_a_port_that_got_its_first_group_since_is_still_reached(outcome):
    assert outcome.after["groupless"] == outcome.before["groupless"]


def test_a_recovered_rule_admits_nobody_new(outcome):
    assert outcome.after["vault"] == outcome.before["vault"]


def test_a_rule_that_was_removed_does_not_return_unannounced(outcome):
    assert outcome.after["desk"] == outcome.before["desk"]


def test_a_port_that_was_disabled_is_not_reconnected_unannounced(outcome):
    assert outcome.after["abuser"] == outcome.before["abuser"]


def test_dhcp_goes_on_naming_the_newer_gateway(outcome):
    assert outcome.after["routed"] == outcome.before["routed"]
