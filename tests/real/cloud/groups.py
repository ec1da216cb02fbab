"""A tenant who edits ports and security groups, and looks at what hv1's switch and DHCP make of them."""

import re

from tests.real.cloud.scene import Scene, allowed_addresses, vlans

ANYONE = "anyone"


class Editor(Scene):
    def port(self, label):
        return self.api.get("network", f"/ports?device_id={self.vms[label]}")[0]

    def set_port(self, label, **fields):
        self.api.call("PUT", "network", f"/ports/{self.port(label)['id']}", {"port": fields})

    def set_subnet(self, network, **fields):
        (subnet,) = self.api.get("network", f"/subnets?network_id={network}")
        self.api.call("PUT", "network", f"/subnets/{subnet['id']}", {"subnet": fields})

    def group(self, name):
        return self.api.post("network", "/security-groups", {"security_group": {"name": name}})["id"]

    def admit(self, group, number, **source):
        rule = {"security_group_id": group, "direction": "ingress", "protocol": "tcp", **source}
        body = {"security_group_rule": rule | {"port_range_min": number, "port_range_max": number}}
        return self.api.post("network", "/security-group-rules", body)["id"]

    def admitted(self, label, number):
        """Whom the switch lets open a connection to that TCP port of the guest."""
        node = self.cloud.hypervisors["hv1"]
        place = int(node.run("ovs-vsctl", "get", "Interface", f"tap{self.port(label)['id'][:11]}", "ofport"))
        flows = node.run("ovs-ofctl", "--no-stats", "dump-flows", "br-int", "table=82").splitlines()
        flows, found = [flow for flow in flows if "+new" in flow], set()
        for flow in (flow for flow in flows if f"reg5={place:#x}," in flow and f"tp_dst={number} " in flow):
            halves = [f"conjunction({each},1/2)" for each in re.findall(r"conjunction\((\d+),2/2", flow)]
            sources = [each for each in flows if any(half in each for half in halves)] if halves else [flow]
            found |= {next(iter(re.findall(r"nw_src=([\d./]+)", each)), ANYONE) for each in sources}
        return found

    def dhcp(self, network, file):
        return self.cloud.network.path(f"/var/lib/neutron/dhcp/{network}/{file}").read_text()

    def offered(self, label):
        mac = self.port(label)["mac_address"]
        return {line.split(",")[2] for line in self.dhcp(self.blue, "host").splitlines() if line.startswith(mac)}

    def is_filtered(self, label):
        mac = self.port(label)["mac_address"]
        return any(each == mac for each, _ in allowed_addresses(self.cloud.hypervisors["hv1"]))

    def is_cut_off(self, label):
        return vlans(self.cloud.hypervisors["hv1"])[f"tap{self.port(label)['id'][:11]}"] == "4095"

    def new_port(self, last, groups):
        port = {"network_id": self.blue, "fixed_ips": [{"ip_address": f"198.51.100.{last}"}]}
        port["security_groups"] = [self.groups[name] for name in groups.split()]
        return self.api.post("network", "/ports", {"port": port})["id"]

    def start(self, label, host, last, groups):
        server = {"name": label, "flavorRef": self.flavor, "imageRef": self.image, "host": host}
        server["networks"] = [{"port": self.new_port(last, groups)}]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")

    def groups_of(self, label):
        return {name for name, group in self.groups.items() if group in self.port(label)["security_groups"]}
