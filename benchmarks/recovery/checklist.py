"""The checklist of docs/openstack.md, by its own commands, for an operator who needs no time to read or type."""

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
from rollcall.cli.common import connect
from rollcall.cli.export import wait_out_ovns_pause
from tests.real.lab.api import ENDPOINTS
from tests.real.lab.nodes import CommandFailed, lab_folder, wait_for
from tests.real.lab.openstack import together


class Checklist:
    def __init__(self, cloud, estate, fleet, clock, folder):
        self._cloud, self._estate, self._fleet, self._phase, self._folder = cloud, estate, fleet, clock.phase, folder
        self._clock = clock
        self._nodes = [cloud.controller, cloud.network, cloud.storage, *cloud.hypervisors.values()]
        self._racks = {host.name: host.rack for host in estate.hypervisors + estate.storage}
        self._racks |= {node.name: "lab" for node in self._nodes}
        self._dark = {host.name for host in estate.dark}
        account = {"AUTH_URL": ENDPOINTS["identity"], "USERNAME": "admin", "PASSWORD": "lab", "PROJECT_NAME": "admin"}
        account |= {"USER_DOMAIN_ID": "default", "PROJECT_DOMAIN_ID": "default", "COMPUTE_API_VERSION": "2.74"}
        self._env = os.environ | {f"OS_{name}": value for name, value in account.items()}
        self._env["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        self._env["ROLLCALL_CONFIG"] = str(folder / "rollcall-site/clients/operate/client.toml")
        self._env |= {"TMPDIR": str(folder), "HOME": str(folder)}
        (folder / ".my.cnf").write_text(f"[client]\nsocket = {cloud.database.socket}\n")

    def install(self):
        """Steps 2 and 3, up to the order."""
        with self._phase("convert"):
            self._run("rollcall backup convert backup.sql.gz --out backup")
            self._fill_in_racks()
        with self._phase("start the store"):
            self._start_store()
        with self._phase("enrol the agents"):
            self._enrol()
        with self._phase("connect, and doctor"):
            self._wait_for_hosts("connected", lambda host: host["status"] != "silent")
            self._run("rollcall doctor --backup backup")

    def stand_by(self):
        with self._phase("stand by"):
            self._run("rollcall standby --backup backup")
            self._wait_for_hosts("reported", lambda host: host["status"] in ("reported", "covered"))

    def rebuild(self, from_standby):
        """The order, and steps 4 and 5."""
        with self._phase("rebuild"):
            self._run("rollcall rebuild" if from_standby else "rollcall rebuild --backup backup")
        with self._phase("every host is read"):
            self._wait_for_hosts("covered", lambda host: host["status"] == "covered")
        with self._phase("confirm and hold"):
            self._run("rollcall queue")
            self._run("rollcall roster confirm --why 'checked against the racks'")
            self._run("rollcall plan hold")
            steps = json.loads((self._folder / "plan.json").read_text())["plan"]["steps"]
            self._run(f"rollcall approve plan.json --count {len(steps)}")
            self._run("rollcall apply plan.json --why 'the database is being repaired'")
            self._wait_for_hosts("fenced", lambda host: host["fenced"])
        if not self._dark:
            with self._phase("the cloud is complete"):
                wait_for("a complete cloud", lambda: self._ask("status")["cloud"] == "complete", PATIENCE_S)

    def begin_the_copies(self):
        """Step 2. They go on beside the next steps."""
        pool, backup = ThreadPoolExecutor(2), self._cloud.network.command("ovsdb-client", "backup", NORTHBOUND)
        self._loaded = pool.submit(self._run, "rollcall backup restore backup.sql.gz --aside")
        self._copied = pool.submit(self._run, f"{' '.join(backup)} > northbound.db")

    def save_inputs(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        self._copied.result()
        wait_out_ovns_pause(connect(Path(self._env["ROLLCALL_CONFIG"])))
        self._run(shlex.join(["rollcall", "export", "--out", str(folder.resolve() / "export")]))
        self._run(shlex.join(["cp", "-r", "backup.sql.gz", "backup", "northbound.db", str(folder.resolve())]))

    def repair(self):
        """Steps 6 and 7."""
        inputs = "--dump backup.sql.gz --northbound northbound.db"
        inputs += "".join(f" --isolated {host}" for host in sorted(self._dark))
        with self._phase("write and verify"):
            self._copied.result()
            self._run(f"rollcall export --format openstack {inputs} --out repair --verify")
        with self._phase("apply the repair"):
            self._loaded.result()
            self._run("rollcall backup restore backup.sql.gz --repair repair")

    def reopen(self, watch_s):
        """Step 8, with a customer who begins as soon as the first hypervisor has passed."""
        cloud, watch = self._cloud, "" if watch_s is None else f" --watch {watch_s}"
        with Batches(connect(Path(self._env["ROLLCALL_CONFIG"]))), ThreadPoolExecutor(2) as pool:
            command = pool.submit(self._run, f"rollcall handback --repair repair{watch}")

            opened, closed = Finishes(), set()

            def supervise_until(is_so):
                while not is_so():
                    cloud.start_killed_daemons()
                    closed.update(now := cloud.disabled_hosts())
                    opened.note(closed - now)
                    if wait([command], 0.5).done:
                        command.result()
                        time.sleep(0.5)

            with self._phase("close the held hosts"):
                supervise_until(lambda: command.done() or not cloud.is_enabled("hv1"))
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
                customer = pool.submit(self._keep_asking, command)
                supervise_until(command.done)
                command.result()
        opened.note(closed - cloud.disabled_hosts())
        opened.print("opened to customers")
        print(f"Meanwhile a customer created, stopped and deleted {customer.result()} more servers.")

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

    def _keep_asking(self, command):
        """Returns how many servers it went through before the command ended."""
        servers = 0
        while not command.done():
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
                # As a registrar, it keeps subnets open to Rollcall's own provisions beside a dark host.
                "ovn": {"sources": [{"type": "ovn", "relay": relay, "registrar": True}]},
                "ceph1": {"sources": [{"type": "rbd", "pool": "volumes"}]},
            },
        }
        (self._folder / "sources.toml").write_text(tomli_w.dumps(template))
        self._run("rollcall enroll bundle --roster backup/hosts.csv --template sources.toml --out agent.run")
        bundle = self._folder / "agent.run"
        real = (lambda node=node: node.run("sh", bundle, "--dir", node.folder / "agent") for node in self._nodes)
        together(lambda: self._fleet.run(bundle), *real)

    def _wait_for_hosts(self, step, is_ready):
        finishes = Finishes()

        def are_ready():
            finishes.note(ready := {host["host"] for host in self._ask("hosts") if is_ready(host)})
            return ready >= self._racks.keys() - self._dark

        wait_for("every host", are_ready, PATIENCE_S)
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
