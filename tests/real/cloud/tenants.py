"""A scene in which tenants change all that neutron writes into OVN."""

from tests.real.cloud.scene import Scene, addresses
from tests.real.lab.openstack import together


class Tenants(Scene):
    def __init__(self, cloud):
        super().__init__(cloud)
        self.ids = {}  # Of neutron's resources, by label. A VM's port has the VM's.

    def make(self, label, kind, path=None, **body):
        self.ids[label] = self.api.post("network", path or f"/{kind.replace('_', '-')}s", {kind: body})["id"]
        return self.ids[label]

    def edit(self, label, kind, **body):
        self.api.call("PUT", "network", f"/{kind.replace('_', '-')}s/{self.ids[label]}", {kind: body})

    def remove(self, label, kind):
        self.api.call("DELETE", "network", f"/{kind.replace('_', '-')}s/{self.ids[label]}")

    def subnet(self, label, network, cidr, **more):
        self.make(label, "subnet", network_id=self.ids[network], cidr=cidr, ip_version=6 if ":" in cidr else 4, **more)

    def plug(self, router, subnet, verb="add"):
        path = f"/routers/{self.ids[router]}/{verb}_router_interface"
        self.api.call("PUT", "network", path, {"subnet_id": self.ids[subnet]})

    def rule(self, label, group, protocol, first=None, last=None, **more):
        body = {"direction": "ingress", "protocol": protocol, "port_range_min": first, "port_range_max": last}
        self.make(label, "security_group_rule", security_group_id=self.ids[group], **body | more)

    def floating(self, label, port=None, network="public"):
        self.make(label, "floatingip", floating_network_id=self.ids[network], port_id=port and self.ids[port])

    def forward(self, label, floating, port, **ports):
        ip = min(addresses(self.api.get("network", f"/ports/{self.ids[port]}")))
        inside = {"internal_port_id": self.ids[port], "internal_ip_address": ip, "protocol": "tcp"}
        self.make(label, "port_forwarding", f"/floatingips/{self.ids[floating]}/port_forwardings", **inside | ports)

    def policy(self, label, **rules):
        policy = self.make(label, "policy", "/qos/policies", name=label)
        for kind, rule in rules.items():
            self.make(f"{label}-{kind}", f"{kind}_rule", f"/qos/policies/{policy}/{kind}_rules", **rule)
        return policy

    def boot_all(self, **places):
        def boot(label, host, network):
            self.boot(label, host, network=self.ids[network])
            self.ids[label] = self.api.get("network", f"/ports?device_id={self.vms[label]}")[0]["id"]

        together(*(lambda label=label: boot(label, *places[label]) for label in places))

    def before_the_backup(self):
        ids = self.ids
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        physical = {"provider:network_type": "flat", "provider:physical_network": "physnet1"}
        self.make("public", "network", name="public", **physical, **{"router:external": True})
        self.subnet("public4", "public", "203.0.113.128/25", enable_dhcp=False)
        for name, cidr in (("blue", "198.51.100.0/27"), ("grey", "10.1.0.0/24"), ("faded", "10.2.0.0/24")):
            self.make(name, "network", name=name)
            self.subnet(f"{name}4", name, cidr)
        self.blue = ids["blue"]
        self.subnet("blue6", "blue", "2001:db8:1::/64", ipv6_address_mode="dhcpv6-stateful")
        self.subnet("quiet4", "grey", "10.1.1.0/24", enable_dhcp=False)
        for router, subnet in (("edge", "blue4"), ("scrapped", "faded4"), ("inner", "grey4")):
            self.make(router, "router", name=router, external_gateway_info={"network_id": ids["public"]})
            self.plug(router, subnet)
        self.edit("edge", "router", routes=[{"destination": "10.8.0.0/24", "nexthop": "198.51.100.30"}])
        for group in ("ssh", "idle", "dropped"):
            self.make(group, "security_group", name=group)
            self.rule(f"{group}-rule", group, "tcp", 22, 22)
        self.make("offices", "address_group", name="offices", addresses=["192.0.2.0/28", "192.0.2.32/28"])
        self.rule("from-offices", "ssh", "udp", 500, 510, remote_address_group_id=ids["offices"])
        self.boot_all(steady=("hv1", "blue"), holder=("hv2", "blue"), muted=("hv1", "blue"), doomed=("hv2", "blue"))
        self.edit("steady", "port", security_groups=[ids["ssh"], ids["dropped"]])
        self.edit("steady", "port", allowed_address_pairs=[{"ip_address": "10.7.0.0/24"}])
        self.edit("steady", "port", qos_policy_id=self.policy("old", bandwidth_limit={"max_kbps": 5000}))
        self.edit("muted", "port", extra_dhcp_opts=[{"opt_name": "ntp-server", "opt_value": "192.0.2.123"}])
        for port in ("spare", "binned", "opened"):
            self.make(port, "port", network_id=ids["grey"])
        for label, port in (("moved", "steady"), ("deleted", "holder"), ("shared", None), ("unused", None)):
            self.floating(label, port)
        self.forward("closed", "shared", "muted", external_port=2222, internal_port=22)
        self.forward("kept", "shared", "muted", external_port=8080, internal_port=80)

    def after_the_backup(self):
        self.change_networks()
        self.boot_all(newborn=("hv2", "blue"), pioneer=("hv1", "green"))
        self.delete("doomed")
        self.change_groups()
        self.change_routers()
        self.change_ports()

    def change_networks(self):
        self.make("green", "network", name="green")
        self.subnet("green4", "green", "203.0.113.0/28", gateway_ip="203.0.113.14")
        self.subnet("green6", "green", "2001:db8:2::/64", ipv6_address_mode="slaac", ipv6_ra_mode="slaac")
        tagged = {"provider:network_type": "vlan", "provider:physical_network": "physnet1"}
        self.make("uplink", "network", **tagged, **{"provider:segmentation_id": 77, "router:external": True})
        self.subnet("uplink4", "uplink", "10.77.0.0/24", enable_dhcp=False)
        self.make("empty", "network", name="o'brien\\'); --")
        self.subnet("empty4", "empty", "10.3.0.0/24", gateway_ip=None)
        modes = dict.fromkeys(("ipv6_address_mode", "ipv6_ra_mode"), "dhcpv6-stateless")
        self.subnet("empty6", "empty", "2001:db8:3::/64", dns_nameservers=["2001:db8::53"], **modes)
        route = {"destination": "10.6.0.0/24", "nexthop": "198.51.100.29"}
        self.edit("blue4", "subnet", dns_nameservers=["192.0.2.99", "192.0.2.98"], host_routes=[route])
        self.edit("grey", "network", mtu=1300)
        self.edit("quiet4", "subnet", enable_dhcp=True)
        self.edit("grey4", "subnet", enable_dhcp=False)

    def change_groups(self):
        ids = self.ids
        self.make("web", "security_group", name="web")
        self.make("fast", "security_group", name="fast", stateful=False)
        self.rule("http", "web", "tcp", 8000, 8010, remote_ip_prefix="192.0.2.0/25")
        self.rule("ping", "web", "icmp", 8, 0)
        self.rule("ping6", "web", "ipv6-icmp", 128, ethertype="IPv6")
        self.rule("vrrp", "fast", "vrrp", direction="egress")
        self.rule("from-web", "ssh", "tcp", 22, 22, remote_group_id=ids["web"])
        self.make("homes", "address_group", name="homes", addresses=["192.0.2.64/28", "2001:db8:9::/64"])
        self.rule("from-homes", "web", None, remote_address_group_id=ids["homes"])
        path = f"/address-groups/{ids['offices']}/remove_addresses"
        self.api.call("PUT", "network", path, {"addresses": ["192.0.2.32/28"]})
        self.edit("steady", "port", security_groups=[ids["ssh"], ids["web"]])
        self.edit("pioneer", "port", security_groups=[ids["fast"]])
        for rule in ("ssh-rule", "idle-rule"):
            self.remove(rule, "security_group_rule")
        self.remove("dropped", "security_group")

    def change_routers(self):
        ids = self.ids
        self.edit("moved", "floatingip", port_id=ids["newborn"])
        self.remove("deleted", "floatingip")
        self.edit("edge", "router", routes=[{"destination": "10.9.0.0/24", "nexthop": "198.51.100.30"}])
        self.plug("scrapped", "faded4", "remove")
        self.remove("scrapped", "router")
        self.remove("faded", "network")
        self.edit("inner", "router", external_gateway_info={"network_id": ids["public"], "enable_snat": False})
        self.plug("inner", "quiet4")
        self.edit("inner", "router", admin_state_up=False)
        self.make("young", "router", name="young", external_gateway_info={"network_id": ids["uplink"]})
        for subnet in ("green4", "green6", "empty6"):
            self.plug("young", subnet)
        self.floating("made", "pioneer", "uplink")
        self.edit("made", "floatingip", qos_policy_id=ids["old"])
        self.api.call("DELETE", "network", f"/floatingips/{ids['shared']}/port_forwardings/{ids['closed']}")
        self.floating("door")
        self.forward("dns", "door", "holder", protocol="udp", external_port=53, internal_port=5353)
        self.forward("span", "door", "holder", external_port_range="90:92", internal_port_range="190:192")

    def change_ports(self):
        ids = self.ids
        self.edit("muted", "port", admin_state_up=False)
        limit = {"max_kbps": 1000, "max_burst_kbps": 800, "direction": "ingress"}
        slow = self.policy("slow", bandwidth_limit=limit, dscp_marking={"dscp_mark": 16})
        self.edit("holder", "port", qos_policy_id=slow)
        self.make("virtual", "port", network_id=ids["blue"], name="virtual")
        shared = min(addresses(self.api.get("network", f"/ports/{ids['virtual']}")))
        pairs = [{"ip_address": shared}, {"ip_address": "10.5.0.1", "mac_address": "00:00:5e:00:01:05"}]
        self.edit("steady", "port", qos_policy_id=None, allowed_address_pairs=pairs)
        options = {"tftp-server": "192.0.2.69", "mtu": "1200"}
        self.edit("newborn", "port", extra_dhcp_opts=[{"opt_name": k, "opt_value": v} for k, v in options.items()])
        fixed = {"ip_address": "10.1.1.200", "subnet_id": ids["quiet4"]}
        self.edit("spare", "port", fixed_ips=[fixed], mac_address="02:00:00:00:01:02")
        self.edit("opened", "port", security_groups=[], port_security_enabled=False)
        self.remove("binned", "port")
        self.make("tagged", "port", network_id=ids["grey"])
        subport = {"port_id": ids["tagged"], "segmentation_type": "vlan", "segmentation_id": 101}
        self.make("trunk", "trunk", port_id=ids["holder"], sub_ports=[subport])
