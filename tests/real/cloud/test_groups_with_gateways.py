"""Security groups with a member that routes for others. Each case has a twin whose member has no allowed pair."""

import re
from types import SimpleNamespace

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.groups import ANYONE
from tests.real.cloud.test_groups_at_the_edges import Groups
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

SIDES = {"paired": 10, "plain": 30}  # Where each side's addresses begin.
ROLES = ("gateway", "shop", "desk", "vault", "vpn", "db")
CLIENTS = "203.0.113.0/25"


class Gateways(Groups):
    def sources(self, label, number):
        """Whom the switch lets open a connection to that TCP port. A flow that asks for a MAC admits only that."""
        node = self.cloud.hypervisors["hv1"]
        place = int(node.run("ovs-vsctl", "get", "Interface", f"tap{self.port(label)['id'][:11]}", "ofport"))
        flows = node.run("ovs-ofctl", "--no-stats", "dump-flows", "br-int", "table=82").splitlines()
        flows, found = [flow for flow in flows if "+new" in flow and "conj_id" not in flow], set()
        for flow in flows:
            if f"reg5={place:#x},tp_dst={number} " in flow or f",ip,reg5={place:#x} " in flow:
                halves = [f"conjunction({each},1/2)" for each in re.findall(r"conjunction\((\d+),2/2", flow)]
                for source in [each for each in flows if any(half in each for half in halves)] if halves else [flow]:
                    found.add(",".join(re.findall(r"(?:dl|nw)_src=([\w.:/]+)", source)) or ANYONE)
        return found

    def before_the_backup(self):
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        self.blue = self.create_network("blue", "198.51.100.0/25")
        project = self.api.get("network", f"/networks/{self.blue}")["project_id"]
        self.api.call("PUT", "network", f"/quotas/{project}", {"quota": {"security_group": -1}})
        self.api.call("PUT", "compute", f"/os-quota-sets/{project}", {"quota_set": {"instances": -1}})
        groups = self.groups = {f"{side}-{name}": self.group(name) for side in SIDES for name in (*ROLES, "team")}
        self.doomed, guests = [], []
        for side, first in SIDES.items():
            team = groups[f"{side}-team"]  # Its members admit each other, as those of `default` do.
            rule = {"security_group_id": team, "direction": "ingress", "remote_group_id": team}
            self.api.post("network", "/security-group-rules", {"security_group_rule": rule})
            self.doomed.append(self.admit(groups[f"{side}-desk"], 3389))
            self.admit(groups[f"{side}-db"], 5432, remote_group_id=groups[f"{side}-vpn"])
            for last, role in enumerate(ROLES, first):
                own = f"{side}-{role}" + f" {side}-team" * (role in ROLES[:3])
                guests.append((f"{side}-{role}", "hv2" if role in ("gateway", "vpn") else "hv1", last, own))
        together(*(lambda guest=guest: self.start(*guest) for guest in guests))
        self.set_port("paired-gateway", allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
        self.set_port("paired-vpn", allowed_address_pairs=[{"ip_address": CLIENTS}])
        wait_for("the pair", lambda: CLIENTS in self.sources("paired-db", 5432))

    def after_the_backup(self):
        for rule in self.doomed:
            self.api.call("DELETE", "network", f"/security-group-rules/{rule}")
        for side in SIDES:
            self.admit(self.groups[f"{side}-shop"], 443)
            gateway, admins = f"{side}-gateway", self.group("admins")
            self.set_port(gateway, security_groups=[*self.port(gateway)["security_groups"], admins])
            self.admit(self.groups[f"{side}-vault"], 22, remote_group_id=admins)
            port = self.port(f"{side}-vpn")["id"]
            self.delete(f"{side}-vpn")
            self.api.call("DELETE", "network", f"/ports/{port}")
            del self.vms[f"{side}-vpn"]

    def seen(self):
        numbers = {"shop": 443, "desk": 3389, "vault": 22, "db": 5432}
        return {f"{s}-{role}": self.sources(f"{s}-{role}", n) for s in SIDES for role, n in numbers.items()}

    def has_changed(self):
        seen = self.seen()
        return all(
            ANYONE in seen[f"{side}-shop"] - seen[f"{side}-desk"] and seen[f"{side}-vault"] and not seen[f"{side}-db"]
            for side in SIDES
        )


@pytest.fixture(scope="module")
def outcome(cloud, operator):
    with setting_up():
        tenant = Gateways(cloud)
        tenant.before_the_backup()
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        tenant.after_the_backup()
        wait_for("the changes to take effect", tenant.has_changed)
        ports = {label: tenant.port(label)["id"] for label in tenant.vms}
        before = tenant.seen()
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        operator.hold()
        operator.wait_until_complete()
        try:
            repair = operator.export("repair", tenant.dump)
        except CommandFailed:
            repair = operator.export("forced", tenant.dump, "--isolated=@unrestored")
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons()
        parts = (repair / "report.txt").read_text().split("\n\n")
        warnings = "\n".join(part for part in parts if not part.startswith(("Added", "Corrected")))
        warnings = "\n".join(line for line in warnings.splitlines() if "keeps its rules" not in line)
        warned = {label for label, vm in tenant.vms.items() if vm in warnings or ports[label] in warnings}
        outcome = SimpleNamespace(before=before, after=tenant.seen(), warned=warned)
        (operator.folder / "outcome.txt").write_text(f"{outcome}\n{ports}\n")
    return outcome


sides = pytest.mark.parametrize("side", ["plain", "paired"])


@sides
def test_a_newer_rule_for_anyone_stays(outcome, side):
    assert ANYONE in outcome.after[f"{side}-shop"] or f"{side}-shop" in outcome.warned


@sides
def test_a_deleted_rule_for_anyone_does_not_return(outcome, side):
    assert ANYONE not in outcome.after[f"{side}-desk"] or f"{side}-desk" in outcome.warned


@sides
def test_a_newer_rule_for_a_newer_group_admits_nobody_new(outcome, side):
    vault = f"{side}-vault"
    assert outcome.after[vault] <= outcome.before[vault] or vault in outcome.warned


@sides
def test_the_range_of_a_deleted_member_is_not_admitted_again(outcome, side):
    assert CLIENTS not in outcome.after[f"{side}-db"] or f"{side}-db" in outcome.warned
