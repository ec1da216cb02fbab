"""Tenants that also have routers, routes and floating IPs."""

from tests.real.oracle.tenants import Tenants, call


class RoutingTenants(Tenants):
    def begin(self):
        super().begin()
        self.routers, self.floating = {}, {}
        self.public = self.make("admin", "network", name="public", **{"router:external": True})
        outside = {"cidr": "203.0.113.0/25", "ip_version": 4, "enable_dhcp": False}
        self.make("admin", "subnet", network_id=self.public, **outside)
        self.add_router()
        self.add_floating_ip()

    def plug(self, network, router, verb="add"):
        path = f"/routers/{self.routers[router]}/{verb}_router_interface"
        self.owner(router).call("PUT", "network", path, {"subnet_id": self.subnet(network)["id"]})

    def reachable_port(self, project=None):
        cards = (card for card in self.cards.keys() - self.floated_cards() if self.homes[card] in self.uplinks)
        card = self.draw(card for card in cards if project in (None, self.owners[card]))
        return self.owners[card], self.cards[card]

    @call(3, "ovn")
    def add_router(self):
        network = self.draw(self.networks.keys() - self.uplinks.keys())
        label = self.uplinks[network] = self.label("router", self.owners[network])
        gateway = {"network_id": self.public}
        self.routers[label] = self.make(self.owners[label], "router", name=label, external_gateway_info=gateway)
        self.plug(network, label)

    @call(2, "ovn")
    def plug_network(self):
        network = self.draw(self.networks.keys() - self.uplinks.keys())
        self.plug(network, router := self.draw(self.beside(network, self.routers)))
        self.uplinks[network] = router

    @call(1, "ovn")
    def unplug_network(self):
        """With a router's last one, the router may go too."""
        network = self.draw(self.uplinks.keys() - {self.homes[card] for card in self.floated_cards()})
        router = self.uplinks.pop(network)
        self.edit("router", self.routers[router], routes=[])
        self.plug(network, router, "remove")
        if router not in self.uplinks.values() and self.maybe():
            self.api.call("DELETE", "network", f"/routers/{self.routers.pop(router)}")

    @call(3, "ovn")
    def set_routes(self):
        network = self.draw(self.uplinks)
        ends = [f"10.7.{next(self.numbers)}.0/24" for _ in range(self.draw((0, 1, 2)))]
        routes = [{"destination": end, "nexthop": self.new_address(network)} for end in ends]
        self.edit("router", self.routers[self.uplinks[network]], routes=routes)

    @call(1, "ovn")
    def switch_snat(self):
        router = self.routers[self.draw(self.routers)]
        was_on = self.api.get("network", f"/routers/{router}")["external_gateway_info"]["enable_snat"]
        self.edit("router", router, external_gateway_info={"network_id": self.public, "enable_snat": not was_on})

    @call(3, "ovn")
    def add_floating_ip(self):
        project, port = self.reachable_port()
        label = self.label("floating", project)
        self.floating[label] = self.make(project, "floatingip", floating_network_id=self.public, port_id=port)

    @call(3, "ovn")
    def move_floating_ip(self):
        label = self.draw(self.floating)
        self.edit("floatingip", self.floating[label], port_id=self.reachable_port(self.owners[label])[1])

    @call(2, "ovn")
    def renumber_floated_card(self):
        card = self.draw(self.floated_cards().intersection(self.running_cards()))
        (floating,) = self.api.get("network", f"/floatingips?port_id={self.cards[card]}")
        self.edit("floatingip", floating["id"], port_id=None)
        self.renumber_card(card)
        self.edit("floatingip", floating["id"], port_id=self.cards[card])

    @call(1, "ovn")
    def dissociate_floating_ip(self):
        self.edit("floatingip", self.floating[self.draw(self.floating)], port_id=None)

    @call(1, "ovn")
    def delete_floating_ip(self):
        self.api.call("DELETE", "network", f"/floatingips/{self.floating.pop(self.draw(self.floating))}")
