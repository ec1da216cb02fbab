"""QoS. OVN has each holder's limits, and not the policy that gave them, so any policy with the same ones will do."""

from rollcall.openstack.ovn import records
from rollcall.openstack.ovn.wiring import Limits
from rollcall.openstack.repair.neutron.networks import insert_resource
from rollcall.openstack.repair.neutron.northbound.networks import OvnNetworks
from rollcall.openstack.repair.work import Topic, derived_id

_BINDINGS = {"port_id": records.PortPolicy, "fip_id": records.FloatingPolicy, "router_id": records.RouterPolicy}


class Policies:
    def __init__(self, networks: OvnNetworks) -> None:
        self._networks, self._sql, self._recorded = networks, networks.sql, networks.recorded
        rows = networks.work.databases.one("neutron").rows(records.QosPolicy)
        self._with = {(row.project_id, self._recorded.policies[row.id]): row.id for row in rows}

    def bind(self, column: str, holder: str, network: str, project: str, limits: Limits) -> None:
        """`network` is the one whose policy the holder has if it has none of its own."""
        table = _BINDINGS[column].table
        if holder in self._recorded.policy_of:
            self._sql.delete(table, {column: holder})
        if limits != self._recorded.policies.get(self._recorded.policy_of.get(network, ""), frozenset()):
            policy = self._with.get((project, limits)) or self._insert(project, limits)
            self._sql.insert(table, {column: holder, "policy_id": policy})

    def _insert(self, project: str, limits: Limits) -> str:
        policy = derived_id("policy", project, *map(str, sorted(limits)))
        while policy in self._recorded.policies:  # Its owner has changed it since.
            policy = derived_id(policy)
        self._with[project, limits] = policy
        self._networks.work.note(
            Topic.ADDED, f"QoS policy {policy}, from ovn: it stands for one that is lost or changed"
        )
        row = {"id": policy, "project_id": project, "name": f"recovered-{policy[:8]}"}
        insert_resource(self._sql, "qos_policies", row, self._networks.revision)
        values = {(direction, what): value for direction, what, value in sorted(limits)}
        for (direction, what), value in values.items():
            rule = {"id": derived_id(policy, direction, what), "qos_policy_id": policy}
            if what == "rate":
                rates = {"max_kbps": value, "max_burst_kbps": values.get((direction, "burst"), 0)}
                self._sql.insert("qos_bandwidth_limit_rules", {**rule, "direction": direction, **rates})
            elif what == "minimum":
                self._sql.insert("qos_minimum_bandwidth_rules", {**rule, "direction": direction, "min_kbps": value})
            elif what == "dscp":
                self._sql.insert("qos_dscp_marking_rules", {**rule, "dscp_mark": value})
        return policy
