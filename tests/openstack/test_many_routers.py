"""See journal/bugs/each-router-walks-every-port.md."""

from rollcall.openstack.ovn.running import Running
from tests.openstack.tenants import Tenants


class Counted(dict):
    walks = 0

    def _walking(method):
        def counted(self):
            self.walks += 1
            return method(self)

        return counted

    keys, values, items, __iter__ = map(_walking, (dict.keys, dict.values, dict.items, dict.__iter__))


class Watched(Running):
    def __setattr__(self, name, value):
        super().__setattr__(name, Counted(value) if name == "ports" else value)


def test_more_routers_cost_no_more_walks_over_the_ports(tmp_path):
    cloud = Tenants(tmp_path / "export")
    before = Watched(cloud.copy)
    for n in range(20):
        ids = ["map", [["neutron:router_name", "idle"]]]
        cloud.add_to_ovn("Logical_Router", {"name": f"neutron-{n}", "external_ids": ids})
    cloud.save()
    after = Watched(cloud.copy)
    assert (len(after.routers), after.ports.walks) == (len(before.routers) + 20, before.ports.walks)
