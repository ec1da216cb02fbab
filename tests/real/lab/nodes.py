"""Machines inside the lab that enter.sh makes. Each is a set of namespaces, joined to the lab's bridge."""

import os
import subprocess
import time
from pathlib import Path

import psutil

from tests import live

DEADLINE_S = 300  # Far above what anything takes, so that a busy machine makes a test slow and not wrong.
PRIVATE_FOLDERS = ("/run", "/etc/libvirt", "/var/lib/libvirt", "/var/cache/libvirt", "/var/log/libvirt")
STATE_FOLDERS = ("/var/lib/nova", "/var/lib/neutron")
MIGRATION_PORTS = range(49152, 49216)


class CommandFailed(Exception):
    pass


def lab_folder():
    return Path(os.environ["ROLLCALL_LAB"])


def wait_for(what, condition, seconds=DEADLINE_S):
    """Return the first true result of `condition`. A failed command or connection counts as not yet."""
    started = time.monotonic()
    while True:
        try:
            if last := condition():
                return last
        except (CommandFailed, OSError) as error:
            last = error
        if (waited := time.monotonic() - started) > seconds:
            raise TimeoutError(f"waited {seconds} s for {what}; last saw: {last}")
        time.sleep(min(0.2 + waited / 6, 3))  # Asking often would take the processor from what we wait for.


class Node:
    """A machine with its own processes, network, hostname, /run and libvirt folders.

    `Node("controller", 1)` is the lab's own namespaces, where the tests run; it needs no `boot`.
    """

    def __init__(self, name, number):
        self.name = name
        self.address = f"192.0.2.{number}"
        self.folder = lab_folder() / name
        self.folder.mkdir(exist_ok=True)
        self.services = {}
        self._init = None

    def boot(self):
        flags = ["--fork", "--pid", "--mount", "--net", "--uts", "--mount-proc", "--kill-child"]
        # The shell is the node's process 1, and collects the daemons that their parents leave.
        holder = self._spawn("init", ["unshare", *flags, "bash", "-c", "while :; do sleep 3600; done"])
        self._init = wait_for(f"{self.name} to boot", lambda: live.those(holder.children(), psutil.Process.children))[0]
        for folder in PRIVATE_FOLDERS + STATE_FOLDERS:
            if Path(folder).exists():  # The benchmarks need neither libvirt nor OpenStack.
                self.run("mount", "-t", "tmpfs", "-o", "mode=755", "lab", folder)
        self.run("mount", "-t", "sysfs", "lab", "/sys")
        self.run("mkdir", "/run/lock")
        self.run("hostname", self.name)
        # If a daemon's connection takes the port that libvirt has just chosen, QEMU listens on IPv6 alone.
        self.run("sysctl", f"net.ipv4.ip_local_reserved_ports={MIGRATION_PORTS[0]}-{MIGRATION_PORTS[-1]}")
        self._join_the_bridge()
        return self

    def _join_the_bridge(self):
        _run(["ip", "link", "add", self.name, "type", "veth", "peer", "name", "eth0", "netns", self._init.pid])
        _run(["ip", "link", "set", self.name, "master", "lab", "up"])
        self.run("ip", "address", "add", f"{self.address}/24", "dev", "eth0")
        self.run("ip", "link", "set", "lo", "up")
        self.run("ip", "link", "set", "eth0", "up")
        with (lab_folder() / "hosts").open("a") as hosts:
            hosts.write(f"{self.address} {self.name}\n")

    def halt(self):
        """End everything on the node at once. Its name and number can then be used again."""
        for name in [name for name in self.services if self._init is None or name == "init"]:
            self.stop(name)
        if self._init:
            wait_for(f"{self.name}'s link to go", lambda: not Path("/sys/class/net", self.name).exists())
            hosts = lab_folder() / "hosts"
            hosts.write_text(hosts.read_text().replace(f"{self.address} {self.name}\n", ""))
        self.services, self._init = {}, None

    def path(self, inside):
        """The node's own `inside`, such as a socket under /run, as the tests can reach it."""
        return Path(f"/proc/{self._init.pid}/root{inside}" if self._init else inside)

    def command(self, *arguments):
        enter = ["nsenter", "--target", self._init.pid, "--mount", "--net", "--uts", "--pid"] if self._init else []
        return [str(argument) for argument in (*enter, *arguments)]

    def run(self, *arguments, input=None, env=None):
        """Run a command on the node, and return its output."""
        return _run(self.command(*arguments), input, env)

    def start(self, name, *arguments, env=None):
        """Start a service, which logs to `log(name)`."""
        return self._spawn(name, self.command(*arguments), env)

    def stop(self, name):
        """Kill a service and its workers. Daemons that it left, such as guests, run on."""
        service = self.services.pop(name)
        processes = [*service.children(recursive=True), service]
        live.send(processes)
        service.wait()
        wait_for(f"{name} to end", lambda: not live.those(processes))

    def has_ended(self, name):
        """Its `nsenter` may outlast it: that stops itself when its child is suspended, and then collects nothing."""
        return not live.below(self.services[name].pid)

    def log(self, name):
        return lab_folder() / "logs" / f"{self.name}-{name}.log"

    def cut(self):
        """Take the node off the network: its packets vanish, and no connection is reset."""
        _run(["ip", "link", "set", self.name, "nomaster"])

    def heal(self):
        _run(["ip", "link", "set", self.name, "master", "lab"])

    def _spawn(self, name, command, env=None):
        with self.log(name).open("a") as log:
            self.services[name] = psutil.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | (env or {}), cwd="/"
            )
        return self.services[name]


def _run(command, input=None, env=None):
    command = [str(argument) for argument in command]
    done = subprocess.run(
        command, input=input or "", capture_output=True, text=True, env=os.environ | (env or {}), timeout=2 * DEADLINE_S
    )
    if done.returncode:
        raise CommandFailed(f"{' '.join(command)} gave {done.returncode}: {done.stdout[-2000:]}{done.stderr[-4000:]}")
    return done.stdout
