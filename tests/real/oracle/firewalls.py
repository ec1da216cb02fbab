"""Tenants whose rules also name other groups and limit what leaves, and whose ports may leave the default group."""

from tests.real.oracle.extensions import ExtendedTenants
from tests.real.oracle.tenants import call

FIREWALLS = "firewalls"


class FirewallTenants(ExtendedTenants):
    def add_firewalls(self):
        """Makes sure that each project has some of each kind, whatever is drawn later."""
        for project in self.projects:
            self.add_group(project)
        for job in (self.admit_group, self.admit_group, self.limit_egress, self.regroup_card, self.regroup_card):
            job()

    def make_rule(self, group, direction, **remote):
        first = 100 * next(self.numbers)
        rule = {"direction": direction, "protocol": self.draw(("tcp", "udp")), "security_group_id": self.groups[group]}
        rule |= {"port_range_min": first, "port_range_max": first + self.draw((0, 10))}
        label = self.label("rule", self.owners[group])
        self.rules[label] = self.make(self.owners[group], "security_group_rule", **rule, **remote)

    def remote_group(self, group):
        return {"remote_group_id": self.groups[self.draw(self.beside(group, self.groups))]}

    @call(4, FIREWALLS)
    def admit_group(self):
        self.make_rule(group := self.draw(self.groups), "ingress", **self.remote_group(group))

    @call(3, FIREWALLS)
    def limit_egress(self):
        """The group may lose the rules with which it was made, which let everything out."""
        group = self.draw(self.groups)
        for rule in self.api.get("network", f"/security-groups/{self.groups[group]}")["security_group_rules"]:
            if rule["direction"] == "egress" and not rule["protocol"]:
                self.api.call("DELETE", "network", f"/security-group-rules/{rule['id']}")
        remote = self.remote_group(group) if self.maybe() else {"remote_ip_prefix": "192.0.2.128/25"}
        self.make_rule(group, "egress", **remote)

    @call(2, FIREWALLS)
    def regroup_card(self):
        """It leaves the default group, which passes so much that it hides the other groups' rules."""
        card = self.draw(self.running_cards())
        own = self.beside(card, self.groups)
        groups = {self.draw(own), *(each for each in own if self.maybe(0.3))}
        self.edit("port", self.cards[card], security_groups=[self.groups[each] for each in sorted(groups)])

    @call(2, FIREWALLS)
    def revoke_rule(self):
        self.delete_rule()
