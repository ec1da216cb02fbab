"""Where a release of OpenStack is installed, and how its programs start. keystone and glance are always Zed's."""

import configparser
from pathlib import Path

from tests.real.lab.nodes import lab_folder

CACHE = Path("/var/cache/rollcall-lab")  # Filled by install.sh.
SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
UWSGI = """[uwsgi]
http-socket = {address}:{port}
module = {module}:application
pyargv = --config-file {config}
virtualenv = {home}
master = true
processes = {processes}
lazy-apps = true
need-app = true
enable-threads = true
buffer-size = 65535
add-header = Connection: close
start-time = %t
"""
# Module, port and processes. neutron's must be as many as its `api_workers`. The others call each other back.
APIS = {
    "nova-api": ("nova.wsgi.osapi_compute", 8774, 2),
    "neutron-api": ("neutron.wsgi.api", 9696, 1),
    "cinder-api": ("cinder.wsgi.api", 8776, 2),
    "placement-api": ("placement.wsgi.api", 8778, 1),
}


class Zed:
    """From Debian's packages."""

    name = settings = "zed"
    packages = Path("/usr/lib/python3/dist-packages")

    def paste_file(self, project):
        return (
            CACHE / f"usr/share/{project}-common" / ("glance-api-paste.ini" if project == "glance" else "api-paste.ini")
        )

    def neutron_servers(self, driver):
        return ("neutron-server",)

    def command(self, node, program, config):
        """The arguments and the environment."""
        if program == "placement-api":
            return (program, "--host", node.name, "--port", 8778), {"OS_PLACEMENT_CONFIG_DIR": str(config.parent)}
        launcher, env = lab_folder() / "bin" / program, {"PATH": f"{Path(__file__).with_name('bin')}:{SYSTEM_PATH}"}
        return (launcher if launcher.exists() else program, "--config-file", config), env

    def write_launchers(self):
        """Debian keeps these commands in packages that would also start the services."""
        folder = lab_folder() / "bin"
        folder.mkdir()
        for project in ("nova", "neutron", "cinder", "glance"):
            entries = configparser.ConfigParser()
            entries.read(next(self.packages.glob(f"{project}-*.egg-info")) / "entry_points.txt")
            for name, target in entries["console_scripts"].items():
                module, function = target.split(":")
                script = f"#!/usr/bin/python3\nfrom {module} import {function}\nexit({function}())\n"
                (folder / name).write_text(script)
                (folder / name).chmod(0o755)


class FromPypi:
    """One of the lists in pins/, in a virtual environment. Its APIs are served by uwsgi."""

    settings = "pypi"

    def __init__(self, name):
        self.name, self.home = name, CACHE / "openstack" / name
        if not (self.home / "installed.txt").exists():
            raise FileNotFoundError(f"OpenStack {name} is not installed. Run tests/real/install.sh {name}")
        (self.packages,) = self.home.glob("lib/python*/site-packages")

    def paste_file(self, project):
        return self.home / "etc" / project / "api-paste.ini"

    def neutron_servers(self, driver):
        return "neutron-api", "neutron-periodic-workers", driver.worker

    def command(self, node, program, config):
        env = {"PATH": f"{self.home}/bin:{SYSTEM_PATH}", "PYTHONPATH": str(Path(__file__).with_name("startup"))}
        if program not in APIS:
            return (self.home / "bin" / program, "--config-file", config), env
        module, port, processes = APIS[program]
        file = node.folder / f"uwsgi-{port}.ini"  # So that nothing in its command line tells an agent whose API it is.
        values = {"address": node.address, "port": port, "module": module, "processes": processes}
        file.write_text(UWSGI.format(**values, config=config, home=self.home))
        env |= {"OS_PLACEMENT_CONFIG_DIR": str(config.parent), "OS_NEUTRON_CONFIG_FILES": str(config)}
        env["OS_NOVA_CONFIG_FILES"] = f"{self.paste_file('nova')};{config}"
        return (self.home / "bin/uwsgi", "--ini", file), env


ZED = Zed()


def release_named(name):
    return ZED if name == ZED.name else FromPypi(name)
