"""The lab's OpenStack with its two real hypervisors, and an estate added to its dump and to OVN."""

import json
import re
import shutil
from datetime import datetime
from pathlib import Path

from benchmarks.recovery import ovn_rows, sample
from benchmarks.recovery.dump import write_dump
from tests.real.lab.nodes import lab_folder, wait_for
from tests.real.lab.openstack import Cloud
from tests.real.lab.releases import APIS, ZED

RELEASE = "2025.1"  # That of the sample.
PATIENCE_S = 7200
NORTHBOUND = "unix:/run/ovn/ovnnb_db.sock"
# What a site of this size has set. With MariaDB's default pool of 128 MiB a restore would mostly read its own indexes.
_MARIADB = ("--innodb-buffer-pool-size=8G", "--innodb-log-file-size=1G", "--max-allowed-packet=1G")
_MARIADB += ("--innodb-flush-log-at-trx-commit=2",)  # A starting neutron may commit once for each row of OVN's.
_NEUTRON = f"[ovn]\novsdb_connection_timeout = {PATIENCE_S}\novsdb_probe_interval = 0\n"


class LargeCloud(Cloud):
    def __init__(self, disk, api_workers):
        """The lab's folder is in memory, so the databases and the dump go to `disk`."""
        super().__init__()
        self.dump, self._api_workers = disk / "backup.sql.gz", api_workers
        self._up = set()
        self.database.folder = disk / "mariadb"
        self.database._options = ("--no-defaults", "--user=root", f"--datadir={self.database.folder}")
        self._fast_parser = lab_folder() / "python"
        shutil.copytree(self.release.packages / "ovs", self._fast_parser / "ovs")
        shutil.copy(next(ZED.packages.glob("ovs/_json.*.so")), self._fast_parser / "ovs")

    def lose(self, then, now):
        """Install the cloud, back it up with one estate, give OVN the other, and lose the databases."""
        self.install()
        self._add_image_and_flavor()
        base = self.database.dump(lab_folder() / "base.sql", *self.lost_databases)
        self.lose_databases()
        self.database.execute("SHUTDOWN")
        self.controller.services.pop("mariadb").wait()
        self.database._options += _MARIADB
        self.database._start()
        APIS["neutron-api"] = (*APIS["neutron-api"][:2], self._api_workers)
        with self._config(self.controller, "neutron").open("a") as file:
            file.write(f"{_NEUTRON}[DEFAULT]\napi_workers = {self._api_workers}\n")
        write_dump(self.dump, base.read_text(), then)
        if now.has_ovn:
            self._fill_ovn(now)

    def start_control_plane_anew(self):
        neutron = [(self.controller, program) for program in self.neutron_servers]
        for node, program in neutron:  # It takes much the longest, and needs nothing else.
            self.start(node, program)
        self._start_bus()
        self.start(self.controller, "placement-api")
        wait_for("placement", lambda: self.api.answers("placement", "/resource_classes"))
        for node, program in self.control_plane:
            if (node, program) not in neutron:
                self.start(node, program)
        for service, path in (("compute", "/flavors"), ("volumev3", "/volumes"), ("network", "/networks?limit=1")):
            wait_for(service, lambda service=service, path=path: self.api.answers(service, path), PATIENCE_S)

    def is_up(self, hypervisor):
        """The scheduler passes over a host until its first heartbeat."""
        (service,) = self.api.get("compute", f"/os-services?host={hypervisor}")
        return service["state"] == "up"

    def is_enabled(self, hypervisor):
        return self.database.rows("disabled", f"FROM nova.services WHERE host = '{hypervisor}'") == [[0]]

    def disabled_hosts(self):
        return {host for (host,) in self.database.rows("host", "FROM nova.services WHERE disabled")}

    def bring_ports_up(self, hypervisor):
        """Does for its plugged ports what ovn-controller and ovn-northd would."""
        ids = self.hypervisors[hypervisor].run("ovs-vsctl", "--bare", "--columns=external_ids", "list", "Interface")
        for port in (ports := set(re.findall(r"iface-id=(\S+)", ids))) - self._up:
            update = {"op": "update", "table": "Logical_Switch_Port", "where": [["name", "==", port]]}
            transaction = json.dumps(["OVN_Northbound", update | {"row": {"up": True}}])
            self.network.run("ovsdb-client", "transact", NORTHBOUND, transaction)
        self._up = ports

    def gates_words(self):
        """Returns what the gate has said, and when, in seconds from its start."""
        said = re.findall(r"^(\S+ \S+) (The gate is .*)", self.controller.log("neutron-api").read_text(), re.MULTILINE)
        return [
            f"{datetime.fromisoformat(at).timestamp() - self.gate.create_time():4.0f} s: {line}" for at, line in said
        ]

    def stop_neutron(self):
        """Makes room for the check. At Larkspur's size, neutron's copies of OVN take 23 GiB."""
        for name in [name for name in self.controller.services if name.startswith("neutron")]:
            self.controller.stop(name)

    def ports_swept(self):
        """Unless it is parked, a starting neutron sets every port's status anew, one after another."""
        return self.controller.log("neutron-api").read_text().count("OVN reports status")

    def _command(self, node, program):
        """A distribution's neutron parses OVN's JSON in C. The one from PyPI would do it in Python."""
        command, env = super()._command(node, program)
        return command, env | ({"PYTHONPATH": str(self._fast_parser)} if program.startswith("neutron") else {})

    def _add_image_and_flavor(self):
        file = lab_folder() / "blank.qcow2"
        self.controller.run("qemu-img", "create", "-f", "qcow2", file, "1M")
        image = {"id": sample.IMAGE, "name": "blank", "disk_format": "qcow2", "container_format": "bare"}
        self.api.post("image", "/images", image)
        self.api.request("PUT", "image", f"/images/{sample.IMAGE}/file", file.read_bytes())
        flavor = {"id": sample.FLAVOR, "name": "tiny", "ram": 64, "vcpus": 1, "disk": 1}
        self.api.post("compute", "/flavors", {"flavor": flavor})

    def _fill_ovn(self, estate):
        """ovn-northd and ovn-controller stop here: the estate has no flows, and they would set about making them."""
        node, ports = self.network, {"nb": 6641, "sb": 6642}
        node.stop("ovn-northd")
        for hypervisor in self.hypervisors.values():
            hypervisor.stop("ovn-controller")
        files = {side: Path(node.folder, f"ovn{side}_db.db") for side in ports}
        for side, file in files.items():
            # A neutron that is reading the database answers no probe.
            node.run(f"ovn-{side}ctl", "--inactivity-probe=0", "set-connection", f"ptcp:{ports[side]}:{node.address}")
            file.write_text(node.run("ovsdb-client", "backup", f"unix:/run/ovn/ovn{side}_db.sock"))
            node.stop(f"ovn-{side}")
        ovn_rows.add_estate(files["nb"], files["sb"], estate)
        for side, schema in (("nb", "OVN_Northbound,NB_Global"), ("sb", "OVN_Southbound,SB_Global")):
            remotes = (f"--remote=punix:/run/ovn/ovn{side}_db.sock", f"--remote=db:{schema},connections")
            node.start(f"ovn-{side}", "ovsdb-server", files[side], f"--unixctl=/run/ovn/ovn{side}_db.ctl", *remotes)
        for side in ports:
            ask = ("ovsdb-client", "list-dbs", f"tcp:{node.address}:{ports[side]}")
            wait_for(f"OVN's {side} database", lambda ask=ask: node.run(*ask), PATIENCE_S)
