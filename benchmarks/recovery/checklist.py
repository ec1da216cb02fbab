"""The night of docs/openstack.md, through `rollcall recover`, for an operator who needs no time to read or type."""

import csv
import json
import os
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import tomli_w

from benchmarks.recovery.batches import Batches
from benchmarks.recovery.clock import Finishes
from benchmarks.recovery.cloud import NORTHBOUND, PATIENCE_S
from benchmarks.recovery.terminal import Terminal
from rollcall.cli.common import connect
from rollcall.cli.export import wait_out_ovns_pause
from tests.real.lab.api import ENDPOINTS
from tests.real.lab.nodes import CommandFailed, lab_folder, wait_for
from tests.real.lab.openstack import together


class Checklist:
    def __init__(self, cloud, estate, fleet, clock, folder, watch_s):
        self._cloud, self._estate, self._fleet, self._phase, self._folder = cloud, estate, fleet, clock.phase, folder
        self._clock, self._watch_s = clock, watch_s
        self._nodes = [cloud.network, cloud.storage, *cloud.hypervisors.values(), *[cloud.controller] * estate.has_ovn]
        self._racks = {host.name: host.rack for host in estate.hypervisors + estate.storage + estate.network_nodes}
        self._racks |= {node.name: "lab" for node in self._nodes}
        self._copied = None
        self._dark = {host.name for host in estate.dark}
        account = {"AUTH_URL": ENDPOINTS["identity"], "USERNAME": "admin", "PASSWORD": "lab", "PROJECT_NAME": "admin"}
        account |= {"USER_DOMAIN_ID": "default", "PROJECT_DOMAIN_ID": "default", "COMPUTE_API_VERSION": "2.74"}
        self._env = os.environ | {f"OS_{name}": value for name, value in account.items()}
        self._env["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        self._env["ROLLCALL_CONFIG"] = str(folder / "rollcall-site/clients/operate/client.toml")
        self._env |= {"TMPDIR": str(folder), "HOME": str(folder)}
        (folder / ".my.cnf").write_text(f"[client]\nsocket = {cloud.database.socket}\n")

    def install(self):
        """Does what comes before `rollcall recover`."""
        with self._phase("convert"):
            self._run("rollcall backup convert backup.sql.gz --out backup")
            self._fill_in_racks()
        with self._phase("start the store"):
            self._start_store()
        with self._phase("enrol the agents"):
            self._enrol()
        with self._phase("connect, and doctor"):
            self._wait_for_hosts("connected", lambda host: host.status != "silent")
            self._run("rollcall doctor --backup backup")

    def stand_by(self):
        with self._phase("stand by"):
            self._run("rollcall standby --backup backup")
            self._wait_for_hosts("reported", lambda host: host.status in ("reported", "covered"))

    def begin_the_copy(self):
        """OVN's. It goes on beside the next steps."""
        backup = self._cloud.network.command("ovsdb-client", "backup", NORTHBOUND)
        (self._folder / "northbound.db").touch()  # As the shell has done by the time of an operator's next command.
        self._copied = ThreadPoolExecutor(1).submit(self._run, f"{' '.join(backup)} > northbound.db")

    def rebuild(self):
        """Starts `rollcall recover`, and follows it until the repair is due."""
        arguments = ["--dump=backup.sql.gz", "--backup=backup"]
        # Without OVN, no machine tells enough to restore a newer router or floating IP, so their agents stay held.
        arguments += ["--northbound=northbound.db" if self._estate.has_ovn else "--isolated=@unrestored"]
        arguments += [f"--isolated={host}" for host in sorted(self._dark)]
        # The others' tunnels name a dark host by its address.
        arguments += [f"--isolated={host.address}" for host in self._estate.dark if not self._estate.has_ovn]
        arguments += [] if self._watch_s is None else [f"--watch={self._watch_s}"]
        self.recover = Terminal(arguments, lab_folder() / "logs/recover.log", cwd=self._folder, env=self._env)
        with self._phase("fence, and read hosts"):
            self._wait_for_hosts("covered", lambda host: host.status == "covered" or self.recover.has_ended())
            self._follow_until("Confirm", "Hold", "Close")
        with self._phase("confirm and hold"):
            self._follow_until("Close")

    def _follow_until(self, *steps):
        while not self.recover.has_reached(*steps):
            time.sleep(0.2)

    def save_inputs(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        copies = ["northbound.db"] if self._copied and self._copied.result() is not None else []
        wait_out_ovns_pause(self._client())
        self._run(shlex.join(["rollcall", "export", "--out", str(folder.resolve() / "export")]))
        self._run(shlex.join(["cp", "-r", "backup.sql.gz", "backup", *copies, str(folder.resolve())]))

    def repair(self):
        with self._phase("write and verify"):
            self._follow_until("Put")
        with self._phase("apply the repair"):
            self._follow_until("Release")

    def reopen(self):
        """Follows the release, with a customer who begins as soon as the first hypervisor has passed."""
        cloud, has_ended = self._cloud, self.recover.has_ended
        opened, closed = Finishes(), set()

        def supervise_until(is_so):
            while not is_so():
                cloud.start_killed_daemons()
                closed.update(now := cloud.disabled_hosts())
                opened.note(closed - now)
                has_ended()
                time.sleep(0.5)

        with Batches(self._client()), ThreadPoolExecutor(1) as pool:
            with self._phase("close the held hosts"):
                supervise_until(lambda: has_ended() or not cloud.is_enabled("hv1"))
            with self._phase("start the control plane"):
                supervise_until((started := pool.submit(cloud.start_control_plane_anew)).done)
                started.result()
            with self._phase("the first host passes"):
                supervise_until(lambda: cloud.is_enabled("hv1") and cloud.is_up("hv1"))
            with self._phase("server create"):
                supervise_until((created := pool.submit(self._create, "new")).done)
                created.result()
            self._clock.print_total("to the first VM")
            with self._phase("the last host passes"):
                customer = pool.submit(self._keep_asking, has_ended)
                supervise_until(has_ended)
        opened.note(closed - cloud.disabled_hosts())
        opened.print("opened to customers")
        print(f"Meanwhile a customer created, stopped and deleted {customer.result()} more servers.")
        print(f"`rollcall recover` asked {self.recover.answers} questions.")

    def _client(self):
        return connect(Path(self._env["ROLLCALL_CONFIG"]))

    def _create(self, name):
        """In the largest project's network. Only the real hypervisors have a nova-compute that builds anything."""
        network = self._estate.projects[0].networks[0].id
        line = f"openstack server create --flavor tiny --image blank --network {network} --host hv1 --wait {name}"
        with ThreadPoolExecutor(1) as pool:
            created = pool.submit(self._run, line)
            while wait([created], 0.5).not_done:
                self._cloud.bring_ports_up("hv1")
            created.result()
        server = json.loads(self._run(f"openstack server show -f json {name}"))  # A failed build exits with 0.
        if server["status"] != "ACTIVE":
            raise CommandFailed(f"the server {name} is {server['status']}: {server.get('fault')}")
        if (ports := self._cloud.database.rows("status", f"FROM neutron.ports WHERE device_id = '{server['id']}'")) != [
            ["ACTIVE"]
        ]:
            raise CommandFailed(f"the ports of the server {name} are {ports}")

    def _keep_asking(self, has_ended):
        """Returns how many servers it went through before the command ended."""
        servers = 0
        while not has_ended():
            self._create("passing")
            self._run("openstack server stop passing")
            self._run("openstack server delete --wait passing")
            servers += 1
        return servers

    def _fill_in_racks(self):
        path = self._folder / "backup/hosts.csv"
        rows = [row | {"rack": self._racks[row["host"]]} for row in csv.DictReader(path.read_text().splitlines())]
        with path.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)

    def _start_store(self):
        controller = self._cloud.controller
        self._run("rollcall init" + f" --host {controller.address}" * 3)
        for n in range(3):
            config = self._folder / f"rollcall-site/replica-{n}/server.toml"
            # Linux may share the cores out by session, so each machine that it stands for gets its own.
            controller.start(f"replica-{n}", "setsid", "rollcall", "server", "--config", config, env=self._env)
        wait_for("the store", lambda: self._ask("status"))

    def _enrol(self):
        relay = {"database": f"tcp:{self._cloud.network.address}:6648"}
        template = {
            "hypervisor": {"sources": [{"type": "libvirt", "ovs": {"relay": relay}}]},
            "storage": {"sources": [{"type": "rbd", "pool": "{host}"}]},
            "switch": {"sources": [{"type": "daemons"}]},
            "hosts": {
                "ovn": {"sources": [{"type": "ovn", "relay": relay}]},
                "ceph1": {"sources": [{"type": "rbd", "pool": "volumes"}]},
            },
        }
        if not self._estate.has_ovn:
            template["hypervisor"] = {"sources": [{"type": "libvirt"}]}
            template["switch"] = {"sources": [{"type": "dnsmasq"}, {"type": "ovs"}]}
            del template["hosts"]["ovn"]
        (self._folder / "sources.toml").write_text(tomli_w.dumps(template))
        self._run("rollcall enroll bundle --roster backup/hosts.csv --template sources.toml --out agent.run")
        bundle = self._folder / "agent.run"
        real = (lambda node=node: node.run("sh", bundle, "--dir", node.folder / "agent") for node in self._nodes)
        together(lambda: self._fleet.run(bundle), *real)

    def _wait_for_hosts(self, step, is_ready):
        finishes, client = Finishes(), self._client()

        ready, deadline = set(), time.monotonic() + PATIENCE_S
        while late := self._racks.keys() - self._dark - ready:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{len(late):,} hosts are not {step}, such as {min(late)}")
            time.sleep(1)
            finishes.note(ready := {host.host for host in client.hosts() if is_ready(host)})
        finishes.print(step)

    def _ask(self, question):
        return json.loads(self._run(f"rollcall {question} --json"))

    def _run(self, line):
        command = ["bash", "-o", "pipefail", "-c", line]
        done = subprocess.run(command, cwd=self._folder, env=self._env, input="", capture_output=True, text=True)
        said = f"{done.stdout[-2000:]}{done.stderr[-4000:]}"
        with (lab_folder() / "logs/operator.log").open("a") as log:
            log.write(f"{time.strftime('%T')} $ {line}\n{said}\n")
        if done.returncode:
            raise CommandFailed(f"{line} gave {done.returncode}: {said}")
        return done.stdout
