"""An OpenStack cloud: a controller, a network node, a Ceph node and hypervisors.

Its kind is RELEASE-DRIVER, such as 2025.1-ovn. With -cells after that, hv3 is in a second cell.
"""

import os
import re
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import Template

from tests.real.lab.api import ENDPOINTS, Api
from tests.real.lab.ceph import start_ceph
from tests.real.lab.database import Database
from tests.real.lab.drivers import DRIVERS
from tests.real.lab.hypervisor import hypervisor
from tests.real.lab.nodes import Node, wait_for
from tests.real.lab.releases import ZED, release_named
from tests.real.lab.shared import made_once

ETC = Path(__file__).with_name("etc")
# The ones that the disaster takes. Identities and images have a backup that is good enough.
LOST_DATABASES = ("nova_api", "nova", "nova_cell0", "placement", "neutron", "cinder")
KEPT_DATABASES = ("keystone", "glance")
CONTROL_PLANE = ("nova-conductor", "nova-scheduler", "nova-api", "cinder-api", "cinder-scheduler")
ACCOUNT = """auth_type = password
auth_url = http://controller:5000/v3
username = admin
password = lab
project_name = admin
user_domain_id = default
project_domain_id = default"""


def together(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [future.result() for future in [pool.submit(job) for job in jobs]]


class Cloud:
    def __init__(self):
        kind = re.fullmatch(r"([\w.]+)-(ovs|ovn)(-cells)?", os.environ.get("ROLLCALL_LAB_CLOUD", "zed-ovs"))
        self.release, self.driver = release_named(kind[1]), DRIVERS[kind[2]]()
        self.controller = Node("controller", 1)
        self.database = Database(self.controller)
        self.api = Api()
        self.network = self.driver.node
        self.storage = Node("ceph1", 31).boot()
        self.hypervisors = {name: hypervisor(name, number) for name, number in (("hv1", 11), ("hv2", 12))}
        self.neutron_servers = self.release.neutron_servers(self.driver)
        self.control_plane = [(self.controller, program) for program in (*self.neutron_servers, *CONTROL_PLANE)]
        self.lost_databases, self.gate = LOST_DATABASES, None
        self.second_cell = []  # Its conductor's node, then its hypervisor.
        if kind[3]:
            self.second_cell = conductor, self.hypervisors["hv3"] = Node("cell2", 41).boot(), hypervisor("hv3", 13)
            self.control_plane.append((conductor, "nova-conductor"))
            self.lost_databases += ("nova_cell2",)
        self.daemons = [
            *(daemon for node in self.hypervisors.values() for daemon in self._daemons_of(node)),
            *((self.network, program) for program in self.driver.network_daemons),
            (self.storage, "cinder-volume"),
        ]

    def _daemons_of(self, hypervisor):
        return [(hypervisor, program) for program in ("nova-compute", *self.driver.hypervisor_daemons)]

    def install(self):
        ZED.write_launchers()
        self.driver.start()
        # Where an agent finds the settings of a server that is stopped.
        Path("/etc/neutron/neutron.conf").symlink_to(self._config(self.controller, "neutron"))
        for node in self.hypervisors.values():
            self.driver.join(node)
        together(lambda: start_ceph(self.storage), self._start_bus, self._create_databases)
        self._start_identity()
        self.start(self.controller, "glance-api")
        self.start_control_plane()
        self.start_daemons()
        self._discover_hosts()

    def add_hypervisor(self, name, number):
        node = self.hypervisors[name] = hypervisor(name, number)
        self.driver.join(node)
        self.daemons += self._daemons_of(node)
        self.start_daemons([node])
        self._discover_hosts()
        return node

    def _discover_hosts(self):
        count = len(self.hypervisors)
        wait_for("every compute node", lambda: len(self.api.get("placement", "/resource_providers")) == count)
        self.run("nova-manage", "cell_v2", "discover_hosts")

    def run(self, program, *arguments, node=None):
        node = node or self.controller
        command, env = self._command(node, program)
        return node.run(*command, *arguments, env=env)

    def start_control_plane(self):
        self.start(self.controller, "placement-api")
        wait_for("placement", lambda: self.api.answers("placement", "/resource_providers"))
        for node, program in self.control_plane:
            self.start(node, program)
        for service, path in (("network", "/networks"), ("compute", "/flavors"), ("volumev3", "/volumes")):
            wait_for(f"the {service} API", lambda service=service, path=path: self.api.answers(service, path))

    def start_neutron_early(self):
        """Starts its API behind a gate. While that runs, the control plane starts without another."""
        command, env = self._command(self.controller, "neutron-api")
        self._gate_began = self.log_size(self.controller, "neutron-api")
        gate = "unshare", "--fork", Path(sys.executable).with_name("rollcall"), "neutron-gate", "--"
        self.gate = self.controller.start("neutron-api", *gate, *command, env=env)

    def gate_has_said(self, words):
        return words.encode() in self.controller.log("neutron-api").read_bytes()[self._gate_began :]

    def start_anew(self):
        """Starts the control plane on an empty message bus."""
        self._start_bus()
        self.start_control_plane()

    def stop_control_plane(self, but=()):
        for node, program in (*self.control_plane, (self.controller, "placement-api")):
            if program not in but and program in node.services:
                node.stop(program)

    def start_daemons(self, nodes=None):
        """Start, or kill and start again, the daemons beside the data plane. Wait until each is at work."""
        self.restart(*((node, program) for node, program in self.daemons if nodes is None or node in nodes))

    def restart(self, *daemons):
        marks = {}
        for node, program in daemons:
            if program in node.services:
                node.stop(program)
            marks[node, program] = self.log_size(node, program)
            self.start(node, program)
        self.wait_until_at_work(marks)

    def wait_until_at_work(self, marks):
        for (node, program), mark in marks.items():
            self.wait_for_log(node, program, READY[program], mark)

    def start_killed_daemons(self):
        """As a service manager would. Returns where the log of each had come to."""
        marks = {}
        for node, program in self.daemons:
            if node.has_ended(program):
                node.stop(program)
                marks[node, program] = self.log_size(node, program)
                self.start(node, program)
                wait_for(f"{program} to start", lambda node=node, program=program: not node.has_ended(program))
        return marks

    def log_size(self, node, program):
        return node.log(program).stat().st_size if node.log(program).exists() else 0

    def wait_for_log(self, node, program, text, mark, times=1):
        def seen():
            return node.log(program).read_bytes()[mark:].count(text.encode()) >= times

        wait_for(f"{program} on {node.name} to log {text!r}", seen)

    def lose_databases(self, survivors=()):
        """With them go the control plane, but for the programs that survive, and the messages on their way."""
        self.stop_control_plane(but=survivors)
        self.controller.stop("rabbitmq")
        shutil.rmtree(self.controller.folder / "rabbitmq")
        self.database.execute("".join(f"DROP DATABASE {name};" for name in self.lost_databases))

    def restore(self, dump):
        self.database.execute(dump.read_text())
        self._start_bus()

    def wait_for_periodic_tasks(self, node):
        """Two starts of each task that acts on the database's word, so one whole run."""
        mark = self.log_size(node, "nova-compute")
        for task in ("_sync_power_states", "_cleanup_running_deleted_instances", "update_available_resource"):
            self.wait_for_log(node, "nova-compute", f"Running periodic task ComputeManager.{task}", mark, times=2)

    def _create_databases(self):
        """Labs with the same release and settings, so also the same drivers, copy one set of migrated databases."""
        projects = ("keystone", "glance", "placement", "nova", "neutron", "cinder")
        settings = [self._config(self.controller, project).read_text() for project in projects]
        installed = [path for each in projects for path in self._release_of(each).packages.glob(f"*{each}-*-info")]
        inputs = [*sorted(map(str, installed)), *settings, *self.lost_databases]
        made = made_once("\n".join(inputs), self._migrate_databases)
        shutil.copytree(made / "fernet", self.controller.folder / "fernet")
        self.database.create_from(made / "mariadb")
        here = f"REPLACE(database_connection, '{(made / 'socket').read_text()}', '{self.database.socket}')"
        self.database.execute(f"UPDATE nova_api.cell_mappings SET database_connection = {here}")

    def _migrate_databases(self, out):
        self.database.create()
        self.database.execute("".join(f"CREATE DATABASE {name};" for name in self.lost_databases + KEPT_DATABASES))
        together(
            self._create_cells,
            lambda: self.run("neutron-db-manage", "upgrade", "heads"),
            lambda: self.run("cinder-manage", "db", "sync"),
            lambda: self.run("placement-manage", "db", "sync"),
            lambda: self.run("glance-manage", "db_sync"),
            self._create_identity,
        )
        self.database.move_to(out / "mariadb")
        shutil.move(self.controller.folder / "fernet", out / "fernet")
        (out / "socket").write_text(str(self.database.socket))

    def _create_cells(self):
        for step in ("api_db sync", "cell_v2 map_cell0", "cell_v2 create_cell --name cell1", "db sync"):
            self.run("nova-manage", *step.split())
        for step in ("db sync --local_cell", "cell_v2 create_cell --name cell2") if self.second_cell else ():
            self.run("nova-manage", *step.split(), node=self.second_cell[0])

    def _create_identity(self):
        owner = "--keystone-user root --keystone-group root"
        bootstrap = "bootstrap --bootstrap-password lab --bootstrap-public-url {0} --bootstrap-internal-url {0}"
        for step in ("db_sync", f"fernet_setup {owner}", bootstrap.format(ENDPOINTS["identity"])):
            self.run("keystone-manage", *step.split())

    def _start_identity(self):
        config = {"OS_KEYSTONE_CONFIG_FILES": str(self._config(self.controller, "keystone"))}
        self.controller.start("keystone", "keystone-wsgi-public", "--host", "controller", "--port", 5000, env=config)
        wait_for("keystone", self.api.log_in)
        self.api.fill_catalog()
        self.api.log_in()

    def _start_bus(self):
        folder = self.controller.folder / "rabbitmq"
        folder.mkdir()
        (folder / "rabbitmq.conf").write_text("default_user = lab\ndefault_pass = lab\n")
        paths = {"CONFIG_FILE": "rabbitmq.conf", "MNESIA_BASE": "data", "LOG_BASE": "", "ENABLED_PLUGINS_FILE": "none"}
        env = {f"RABBITMQ_{name}": str(folder / path) for name, path in paths.items()}
        env |= {"HOME": str(folder), "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 2:2 +sbwt none", "RABBITMQ_LOGS": "-"}
        mark = self.log_size(self.controller, "rabbitmq")
        self.controller.start("rabbitmq", "/usr/lib/rabbitmq/bin/rabbitmq-server", env=env)
        self.wait_for_log(self.controller, "rabbitmq", "Server startup complete", mark)
        for step in ("add_vhost cell2", "set_permissions -p cell2 lab .* .* .*") if self.second_cell else ():
            self.controller.run("/usr/lib/rabbitmq/bin/rabbitmqctl", *step.split(), env=env)

    def start(self, node, program):
        if self.gate and node.services.get(program) is self.gate:
            return
        debug = ["--debug"] if (node, program) in self.daemons else []  # The tests wait on what these log.
        command, env = self._command(node, program)
        # As on other nodes, its parent ends with it. An agent would take the test's own process for a supervisor.
        is_watched = node is self.controller and program.startswith("neutron") and self.driver.name == "ovn"
        node.start(program, *["unshare", "--fork"] * is_watched, *command, *debug, env=env)

    def _command(self, node, program):
        project = program.split("-")[0]
        return self._release_of(project).command(node, program, self._config(node, project))

    def _release_of(self, project):
        return ZED if project in KEPT_DATABASES else self.release

    def _config(self, node, project):
        path = node.folder / f"{project}.conf"
        if not path.exists():
            values = {
                "name": project,
                "folder": node.folder,
                "state": f"/var/lib/{project}" if node is not self.controller else node.folder / project,
                "address": node.address,
                "mysql": "mysql+pymysql://root@localhost",
                "socket": f"unix_socket={self.database.socket}&charset=utf8",
                "account": ACCOUNT,
                "network": self.network.address,
                "paste": self._release_of(project).paste_file(project),
                "privsep": f"helper_command = privsep-helper --config-file {path}",
            }
            if project == "cinder":
                values["state"] = node.folder / project
            node.run("mkdir", "-p", f"{values['state']}/instances")
            layers = ["", self.release.settings, self.driver.name, f"{self.release.name}-{self.driver.name}"]
            layers += ["cell"] * (node in self.second_cell)
            templates = filter(Path.exists, (ETC / "common.conf", *(ETC / layer / path.name for layer in layers)))
            path.write_text("".join(Template(template.read_text()).substitute(values) for template in templates))
        return path


READY = {
    "nova-compute": "Compute_service record updated",
    "neutron-openvswitch-agent": "iteration:3 completed",
    "neutron-dhcp-agent": "Synchronizing state complete",
    "neutron-l3-agent": "periodic_sync_routers_task successfully completed",
    "cinder-volume": "Driver post RPC initialization completed",
}
