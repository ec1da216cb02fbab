"""Security groups that are hard to read. Each has a twin in the same cloud that lacks the trigger."""

from types import SimpleNamespace

import pytest

from rollcall.model.members import listed_members
from tests.openstack.firewalls import Group, Neutron, Port, Rule
from tests.openstack.samples import read_table
from tests.outsider.small_cloud import setting_up
from tests.real.cloud.groups import ANYONE
from tests.real.cloud.scene import addresses
from tests.real.cloud.test_tenants_changes import Tenant
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

GROUPS = ("web", "few", "db", "desk", "kiosk", "fleet", "crew", "other", "store", "app", "cache", "admin", "idle")
# Each guest's host, the end of its address, and its groups.
GUESTS = {
    "db": ("hv1", 50, "db"),
    "web": ("hv2", 10, "web few"),
    "desk": ("hv1", 51, "desk"),
    "kiosk": ("hv1", 52, "kiosk"),
    "fleet": ("hv1", 11, "fleet"),
    "crew": ("hv1", 13, "crew"),
    "joiner": ("hv2", 12, "other"),
    "store": ("hv1", 53, "store"),
    "leader": ("hv2", 54, "app cache admin"),
    "worker": ("hv2", 55, "app cache"),
    "spare": ("hv2", 56, "app cache"),
    "sleeper": ("hv1", 57, "idle"),
}
LATE, OFFICE, CONTRACTOR = "198.51.100.100", "203.0.113.0/28", "203.0.113.64/28"


class Groups(Tenant):
    def before_the_backup(self):
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        self.blue = self.create_network("blue", "198.51.100.0/25")
        project = self.api.get("network", f"/networks/{self.blue}")["project_id"]
        self.api.call("PUT", "network", f"/quotas/{project}", {"quota": {"security_group": -1}})
        self.api.call("PUT", "compute", f"/os-quota-sets/{project}", {"quota_set": {"instances": -1}})
        groups = self.groups = {name: self.group(name) for name in GROUPS}
        rules = [("db", 5432, "web"), ("db", 5434, "few"), ("fleet", 7000, "fleet"), ("crew", 7002, "crew")]
        rules += [("store", 2379, "app"), ("store", 2380, "app"), ("store", 2379, "admin")]
        rules += [("store", 6379, "cache"), ("store", 6381, "cache"), ("store", 6379, "admin")]
        for group, number, remote in rules:
            self.admit(groups[group], number, remote_group_id=groups[remote])
        self.admit(groups["app"], 443)
        self.kept = self.admit(groups["idle"], 443, description="Ours")
        for more in ({"protocol": "udp"}, {"protocol": "udp", "ethertype": "IPv6"}, {"direction": "egress"}):
            rule = {"security_group_id": groups["kiosk"], "direction": "ingress", "remote_group_id": groups["app"]}
            self.api.post("network", "/security-group-rules", {"security_group_rule": rule | more})
        self.admit(groups["kiosk"], 53, protocol="udp", remote_group_id=groups["few"])
        wish = {"address_group": {"name": "trusted", "addresses": [OFFICE, CONTRACTOR]}}
        self.trusted = self.api.post("network", "/address-groups", wish)["id"]
        self.admit(groups["desk"], 22, remote_address_group_id=self.trusted)
        self.doomed = [
            self.admit(groups["desk"], 3389, remote_address_group_id=self.trusted),
            self.admit(groups["kiosk"], 3389, remote_ip_prefix=CONTRACTOR),
            self.admit(groups["idle"], 22),
        ]
        for last in range(20, 36):  # These stand for 16 more guests.
            self.new_port(last, "web fleet")
        together(*(lambda label=label: self.start(label, *GUESTS[label]) for label in GUESTS))
        together(*(lambda label=label: self.act(label, "os-stop", None, "SHUTOFF") for label in ("spare", "sleeper")))

    def after_the_backup(self):
        self.start("late", "hv2", LATE.rpartition(".")[2], "web few")
        self.set_port("joiner", security_groups=[self.groups[name] for name in ("other", "fleet", "crew")])
        self.api.call("PUT", "network", f"/address-groups/{self.trusted}/remove_addresses", {"addresses": [CONTRACTOR]})
        for rule in self.doomed:
            self.api.call("DELETE", "network", f"/security-group-rules/{rule}")

    def simulated(self):
        """neutron's records in the simulation's form, but for the rules for address groups, which that lacks."""
        cloud = Neutron()
        for group in self.api.get("network", "/security-groups"):
            cloud.groups[group["id"]] = Group(group["project_id"])
            for rule in (each for each in group["security_group_rules"] if not each["remote_address_group_id"]):
                remote = f"@{rule['remote_group_id']}" if rule["remote_group_id"] else rule["remote_ip_prefix"] or ""
                numbers = rule["port_range_min"] or 0, rule["port_range_max"] or 0
                traffic = rule["direction"], {"tcp": "6", "udp": "17", None: ""}[rule["protocol"]], *numbers
                cloud.groups[group["id"]].rules[rule["id"]] = Rule(*traffic, remote, rule["ethertype"][-1])
        for port in self.api.get("network", "/ports"):
            cloud.ports[port["id"]] = Port(port["project_id"], list(addresses(port)), set(port["security_groups"]))
        return cloud

    def seen(self):
        return {
            "web": LATE in self.admitted("db", 5432),
            "few": LATE in self.admitted("db", 5434),
            "address": CONTRACTOR in self.admitted("desk", 22),
            "office": OFFICE in self.admitted("desk", 22),
            "rule": self.admitted("desk", 3389),
            "prefix": self.admitted("kiosk", 3389),
            "fleet": "198.51.100.12" in self.admitted("fleet", 7000),
            "crew": "198.51.100.12" in self.admitted("crew", 7002),
        }


@pytest.fixture(scope="module")
def outcome(cloud, operator):
    with setting_up():
        tenant = Groups(cloud)
        tenant.before_the_backup()
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        tenant.after_the_backup()
        meant = dict.fromkeys(("web", "few", "office", "fleet", "crew"), True)
        meant |= {"address": False, "rule": set(), "prefix": set()}
        wait_for("the changes to take effect", lambda: tenant.seen() == meant)
        simulated = tenant.simulated()
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        operator.hold()
        operator.wait_until_complete()
        try:
            repair, refusal = operator.export("repair", tenant.dump), ""
        except CommandFailed as error:
            repair, refusal = operator.export("forced", tenant.dump, "--isolated=@unrestored"), str(error)
        assert refusal or not operator.verify(repair, tenant.dump)["locked"]
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons()
        report = (repair / "report.txt").read_text()
        parts = (part for part in report.split("\n\n") if not part.startswith(("Added", "Corrected")))
        warnings = "\n".join(parts)
        warned = {label for label, vm in tenant.vms.items() if vm in warnings or tenant.port(label)["id"] in warnings}
        seen = tenant.seen()
        assert seen["office"]
    return SimpleNamespace(tenant=tenant, seen=seen, warned=warned, refusal=refusal, repair=repair, simulated=simulated)


def test_a_newer_member_of_a_small_group_is_still_admitted(outcome):
    assert outcome.seen["few"]


def test_so_is_one_beyond_a_groups_first_16_addresses(outcome):
    assert outcome.seen["web"] and "web" in outcome.tenant.groups_of("late")


def test_a_deleted_rule_for_a_range_does_not_return(outcome):
    assert not outcome.seen["prefix"]


@pytest.mark.parametrize("removed", ["rule", "address"])
def test_nor_does_what_an_address_group_admitted(outcome, removed):
    assert not outcome.seen[removed] and "desk" in outcome.warned


def is_left_alone(outcome, label):
    port, server = outcome.tenant.port(label)["id"], outcome.tenant.server(label)
    return server["status"] == "ACTIVE" and not server["locked"] and port not in outcome.refusal


def test_an_older_vm_that_joins_a_small_group_does_not_hold_the_others(outcome):
    assert is_left_alone(outcome, "crew") and outcome.seen["crew"]


def test_nor_does_one_that_joins_a_large_group(outcome):
    assert is_left_alone(outcome, "fleet") and outcome.seen["fleet"] and not outcome.refusal


@pytest.mark.parametrize("label", ["worker", "spare"])
@pytest.mark.parametrize("group", ["cache", "app"])
def test_an_unchanged_group_keeps_its_members(outcome, group, label):
    assert group in outcome.tenant.groups_of(label)


def unpacked(firewall):
    rules = (word.split(",") for word in firewall.split())
    return {(*rule[:5], frozenset(listed_members(rule[5], rule[1]) or rule[5:])) for rule in rules}


@pytest.mark.parametrize("label", ["db", "kiosk", "fleet", "crew", "joiner", "store", "leader", "late"])
def test_the_simulation_of_the_flows_gives_what_an_agent_reads(operator, outcome, label):
    port = outcome.tenant.port(label)["id"]
    (row,) = (each for each in read_table(operator.folder / "repair-tables", "ports") if each["port"] == port)
    firewall, memberless = outcome.simulated.reported(outcome.simulated.ports[port])
    assert (unpacked(firewall), memberless) == (unpacked(row["firewall"]), row["memberless"])


def test_a_vm_that_starts_in_an_idle_group_is_shut_in_until_its_rule_is_put_back(cloud, outcome):
    tenant = outcome.tenant
    tenant.act("sleeper", "os-start", None, "ACTIVE")
    assert not tenant.admitted("sleeper", 22) and not tenant.admitted("sleeper", 443)
    (file,) = (outcome.repair / "withheld").glob("*.sql")
    wanted = (line for line in file.read_text().splitlines() if tenant.doomed[-1] not in line)
    for statements in ["\n".join(wanted)] * 2:
        cloud.database.execute(statements)
    change = {"security_group": {"description": "Put back"}}
    tenant.api.call("PUT", "network", f"/security-groups/{tenant.groups['idle']}", change)
    wait_for("its host to hear of it", lambda: tenant.admitted("sleeper", 443) == {ANYONE})
    assert not tenant.admitted("sleeper", 22)
    assert tenant.api.get("network", f"/security-group-rules/{tenant.kept}")["description"] == "Ours"
