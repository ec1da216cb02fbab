"""Tenants that also have QoS policies, which only the lab under OVN offers."""

from tests.real.oracle.routing import RoutingTenants
from tests.real.oracle.tenants import call

EXTENSIONS = "extensions"


class ExtendedTenants(RoutingTenants):
    def begin(self):
        self.policies = {}  # The path of each one's rule.
        super().begin()

    @call(2, EXTENSIONS)
    def limit_card(self):
        card = self.draw(self.running_cards())
        label = self.label("policy", "admin")
        policy = self.api.post("network", "/qos/policies", {"policy": {"name": label, "shared": True}})["id"]
        rule = {"max_kbps": 1000 * next(self.numbers), "direction": self.draw(("egress", "ingress"))}
        rules = f"/qos/policies/{policy}/bandwidth_limit_rules"
        self.policies[label] = f"{rules}/{self.api.post('network', rules, {'bandwidth_limit_rule': rule})['id']}"
        self.edit("port", self.cards[card], qos_policy_id=policy)

    @call(1, EXTENSIONS)
    def change_limit(self):
        rule = {"bandwidth_limit_rule": {"max_kbps": 1000 * next(self.numbers)}}
        self.api.call("PUT", "network", self.policies[self.draw(self.policies)], rule)

    @call(1, EXTENSIONS)
    def lift_limit(self):
        limited = {port["id"] for port in self.api.get("network", "/ports") if port["qos_policy_id"]}
        card = self.draw(card for card, port in self.cards.items() if port in limited)
        self.edit("port", self.cards[card], qos_policy_id=None)
