"""OVN's two databases on this machine's loopback, in each way that neutron may reach them."""

import subprocess

from tests.real.lab.nodes import Node, wait_for

WAYS = "tcp", "ssl", "unix", "cluster"
_NAMES = {"nb": "OVN_Northbound", "sb": "OVN_Southbound"}


class OvsdbServers:
    """A cluster has three northbound servers, under TLS. The first of them listens on 6641, as a single one does."""

    def __init__(self, folder, way):
        self.folder, self.way, self.processes, self._tls = folder, way, {}, way in ("ssl", "cluster")
        for step in ("init", "req+sign server switch", "req+sign neutron switch") if self._tls else ():
            self._run("ovs-pki", f"--dir={folder}/pki", f"--log={folder}/pki.log", *step.split())
        self.ports = {"nb0": 6641, **({"nb1": 6651, "nb2": 6661} if way == "cluster" else {}), "sb0": 6642}
        for name, port in self.ports.items():
            file, schema, raft = f"{name}.db", f"/usr/share/ovn/ovn-{name[:2]}.ovsschema", f"tcp:127.0.0.1:{port + 2}"
            if way != "cluster" or name == "sb0":
                self._run("ovsdb-tool", "create", file, schema)
            elif name == "nb0":
                self._run("ovsdb-tool", "create-cluster", file, schema, raft)
            else:
                self._run("ovsdb-tool", "join-cluster", file, _NAMES["nb"], raft, "tcp:127.0.0.1:6643")
            self._start(name, port)

    def _start(self, name, port):
        keys = ["-p", "server-privkey.pem", "-c", "server-cert.pem", "-C", "pki/switchca/cacert.pem"] * self._tls
        remotes = f"--remote=punix:{self.socket(name)}", f"--remote=p{'ssl' if self._tls else 'tcp'}:{port}:127.0.0.1"
        command = [
            "ovsdb-server",
            f"{name}.db",
            f"--unixctl={self.folder}/{name}.ctl",
            "-vconsole:off",
            *remotes,
            *keys,
        ]
        self.processes[name] = subprocess.Popen(command, cwd=self.folder)
        self._run("ovsdb-client", "wait", f"unix:{self.socket(name)}", _NAMES[name[:2]], "connected")

    def socket(self, name):
        return self.folder / f"{name}.sock"

    def settings(self):
        """Returns neutron's section for them."""
        options, kind = {}, "ssl" if self._tls else "tcp"
        for side in _NAMES:
            own = {name: port for name, port in self.ports.items() if name.startswith(side)}
            far = [f"{kind}:127.0.0.1:{port}" for port in own.values()]
            options[f"ovn_{side}_connection"] = f"unix:{self.socket(*own)}" if self.way == "unix" else ", ".join(far)
            files = {"private_key": "neutron-privkey", "certificate": "neutron-cert", "ca_cert": "pki/switchca/cacert"}
            options |= {f"ovn_{side}_{name}": f"{self.folder}/{file}.pem" for name, file in files.items() if self._tls}
        return options

    def control(self, side, *words):
        """Runs ovn-nbctl or ovn-sbctl, straight to the servers that are left."""
        sockets = ",".join(f"unix:{self.socket(name)}" for name in self.processes if name.startswith(side))
        return wait_for("a leader", lambda: [self._run(f"ovn-{side}ctl", f"--db={sockets}", *words)])[0]

    def contents(self):
        lists = [("nb", "Logical_Switch"), ("sb", "Chassis")]
        return [sorted(self.control(side, "--bare", "--columns=name", "list", table).split()) for side, table in lists]

    def kill_the_leader(self):
        def leader():
            members = (name for name in self.processes if name.startswith("nb"))
            status = "cluster/status", _NAMES["nb"]
            return [
                n for n in members if "Role: leader" in self._run("ovs-appctl", "-t", self.folder / f"{n}.ctl", *status)
            ]

        self._end(wait_for("a leader", leader)[0])

    def close(self):
        for name in list(self.processes):
            self._end(name)

    def _end(self, name):
        (process := self.processes.pop(name)).kill()
        process.wait()

    def _run(self, *command):
        return Node("controller", 1).run("env", "--chdir", self.folder, *command)
