"""A three-replica store on the lab's controller, and real `rollcall agent` processes on its nodes."""

import json
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

from rollcall.client import Client
from rollcall.model.requests import Seal
from rollcall.replica.server import layout
from tests.machines.samples import NETWORK, SUBNET
from tests.real.lab.nodes import Node, wait_for

ROLLCALL = (sys.executable, "-m", "rollcall")


def seal_if_asked(site):
    """As an operator does who knows that no guest on an unfiltered port has an address that nothing names."""
    for item in site.ask("queue"):
        if item["cause"] == "unfiltered":
            site.run(*shlex.split(item["commands"][0])[1:])


class Site:
    def __init__(self, machines):
        """`machines` maps each node to its [machine] table."""
        self.controller, self.machines = Node("controller", 1), machines
        self.folder = Path(tempfile.mkdtemp())
        self.layout = layout.init(self.folder / "site", layout.place([self.controller.address] * 3), gateways=1)
        for node, machine in machines.items():
            self.layout.write_agent(self.folder / node.name, node.name, machine={"rack": "r1"} | machine)
        hosts = "".join(f"{node.name},{machine['kind']},r1\n" for node, machine in machines.items())
        (self.folder / "backup").mkdir()
        (self.folder / "backup/hosts.csv").write_text(f"host,kind,rack\n{hosts}")
        (self.folder / "backup/subnets.csv").write_text(f"subnet,network,cidr\n{SUBNET},{NETWORK},10.1.0.0/24\n")

    def __enter__(self):
        for number in range(3):
            self.start_replica(number)
        for node in self.machines:
            self.start_agent(node)
        wait_for("the store", lambda: self.ask("status")["gateways"] == 3)
        self.run("rebuild", "--backup", self.folder / "backup")
        self.run("roster", "confirm")  # No switch lists this rack's cables.
        self.wait_until_covered()
        return self

    def __exit__(self, *_):
        for node in self.machines:
            node.stop("agent")
        self.controller.halt()

    def start_replica(self, number):
        self.controller.start(f"replica-{number}", *ROLLCALL, "server", "--config", self.layout.server_config(number))

    def start_agent(self, node, *, empty_disk=False):
        if empty_disk:
            shutil.rmtree(self.folder / node.name / "state")
        node.start("agent", *ROLLCALL, "agent", "--config", self.folder / node.name / "agent.toml")

    def wait_until_covered(self):
        wait_for("every agent", lambda: self.ask("status")["hosts"].get("covered") == len(self.machines))

    def seal(self):
        """`seal --all` passes over a subnet that reaches a silent host, and a busy machine can silence any."""
        with self.client() as client:
            wait_for("the seal", lambda: client.decide(Seal()).count)

    def client(self):
        return Client.from_file(self.layout.client_config(), timeout_s=60)

    def run(self, *arguments):
        return self.controller.run(*ROLLCALL, *arguments, env={"ROLLCALL_CONFIG": str(self.layout.client_config())})

    def ask(self, *arguments):
        return json.loads(self.run(*arguments, "--json"))

    def carry_out(self, *draft):
        plan = Path(tempfile.mkdtemp(dir=self.folder), "plan.json")
        self.run(*draft, "--out", plan)
        self.run("approve", plan, "--yes")
        self.run("apply", plan)
