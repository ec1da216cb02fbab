"""A node whose first process is a real systemd. It knows only the units that a test gives it."""

import os
from pathlib import Path

from tests.real.lab.nodes import Node, lab_folder, wait_for

# The machine's files and the kernel's settings are read-only to it.
_BOOT = """
set -e
mount -t tmpfs -o mode=755 lab /run && mkdir -p /run/systemd/system /run/dev/{pts,net,shm}
for name in null zero full random urandom net/tun; do cp -a /dev/$name /run/dev/$name; done
mount --bind /run/dev /dev
mount -t sysfs -o ro lab /sys && mount -t cgroup2 lab /sys/fs/cgroup
mount --bind -o ro /proc/sys /proc/sys && mount -o remount,bind,ro /
for name in lab sysinit basic; do echo '[Unit]' >/run/systemd/system/$name.target; done
%s
exec setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio,-syslog env -i container=lab \
    SYSTEMD_UNIT_PATH=%s SYSTEMD_GENERATOR_PATH=/run/none \
    SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/run/none /lib/systemd/systemd --unit=lab.target --default-standard-output=null
"""
# What is installed on a server goes to memory, and it has none of this machine's units.
_WRITABLE = """
for folder in etc opt var usr/local root; do
    mkdir -p /run/over/$folder/{upper,work}
    mount -t overlay -o lowerdir=/$folder,upperdir=/run/over/$folder/upper,workdir=/run/over/$folder/work lab /$folder
done
mount -t tmpfs -o mode=755 lab /etc/systemd/system && mount -t tmpfs lab /tmp
"""


class Booted(Node):
    _script = _BOOT % ("", "/run/systemd/system")

    def boot(self):
        controller, groups = Node("controller", 1), lab_folder() / "groups"
        if not groups.exists():
            groups.mkdir()
            controller.run("mount", "-t", "cgroup2", "lab", groups)
        own = Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip()
        self._group = groups / own / f"{lab_folder().name}-{self.name}"
        self._group.mkdir()
        flags = ["--fork", "--pid", "--mount", "--net", "--uts", "--ipc", "--cgroup", "--mount-proc", "--kill-child"]
        join = f'echo $$ >{self._group}/cgroup.procs && exec "$@"'
        holder = self._spawn("init", ["sh", "-c", join, "sh", "unshare", *flags, "bash", "-c", self._script])
        self._init = wait_for(f"{self.name} to boot", holder.children)[0]
        wait_for("systemd", self.path("/run/systemd/private").exists)
        wait_for("its target", lambda: self.show("lab.target", "ActiveState") == "active")
        return self

    def halt(self):
        self.stop("init")
        for folder, _, _ in os.walk(self._group, topdown=False):
            wait_for(f"{folder} to empty", lambda folder=folder: not os.rmdir(folder))

    def command(self, *arguments):
        return [str(each) for each in ("nsenter", "--target", self._init.pid, "--all", *arguments)]

    def service(self, name, *settings):
        """Writes a service and starts it."""
        self.path(f"/run/systemd/system/{name}.service").write_text("\n".join(["[Service]", *settings, ""]))
        self.run("systemctl", "start", "--no-block", name)

    def show(self, unit, name):
        return self.run("systemctl", "show", "--value", "-p", name, unit).strip()


class Server(Booted):
    """It is on the lab's bridge, and programs and services can be installed on it."""

    _script = _BOOT % (_WRITABLE, "/etc/systemd/system:/run/systemd/system")

    def boot(self):
        super().boot()
        self._join_the_bridge()
        return self
