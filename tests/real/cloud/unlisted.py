"""The story of a hypervisor that was racked after the dump, took a VM, and is on nobody's list."""

from tests.real.cloud.scene import Scene, processes
from tests.real.lab.openstack import LOST_DATABASES, together


class Unlisted:
    def __init__(self, cloud, operator):
        """The operator knows only of the machines that the cloud had before this."""
        self.cloud, self.operator, self.scene = cloud, operator, Scene(cloud)
        scene = self.scene
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue = scene.create_network("blue", "198.51.100.0/27")
        together(lambda: scene.boot("steady", "hv1"), lambda: scene.boot("wanderer", "hv1"))
        cloud.database.dump(scene.dump, *LOST_DATABASES)
        self.node = cloud.add_hypervisor("hv3", 13)
        scene.migrate("wanderer", "hv3")
        self.vm = scene.vms["wanderer"]
        self.process = processes(self.node)[self.vm]
        cloud.lose_databases()

    def tunnels(self):
        """Each listed machine's tunnel to hv3."""
        query = ("ovs-vsctl", "--bare", "--columns=name", "find", "Interface", f"options:remote_ip={self.node.address}")
        return {
            node: name for node in self.operator.machines if node.name != "ceph1" and (name := node.run(*query).strip())
        }

    def start_openstack(self, repair):
        self.operator.apply(repair)
        self.cloud.start_control_plane()
        self.cloud.start_daemons()
        for host in ("hv1", "hv3"):
            self.cloud.wait_for_periodic_tasks(self.cloud.hypervisors[host])

    def survives(self):
        has_its_disk = self.node.path(f"/var/lib/nova/instances/{self.vm}/disk").exists()
        has_no_twin = self.vm not in processes(self.cloud.hypervisors["hv1"])
        return processes(self.node).get(self.vm) == self.process and has_its_disk and has_no_twin
