"""Rollcall as an operator uses it: only the `rollcall` command, a three-replica store, and an agent on each machine."""

import contextlib
import csv
import json
import re
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import tomli_w

from rollcall.client import Client
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from tests.real.lab.nodes import CommandFailed, lab_folder, wait_for
from tests.real.machines.cluster import seal_if_asked

ROLLCALL = Path(sys.executable).with_name("rollcall")


class Operator:
    def __init__(self, cloud):
        self.cloud = cloud
        self.folder = lab_folder() / "logs" / "rollcall"  # Exports and plans are worth keeping with the logs.
        self.folder.mkdir()
        (self.folder / "my.cnf").write_text(f"[client]\nsocket={cloud.database.socket}\n")
        self.site = lab_folder() / "site"
        self._inputs = {}  # Of each repair: its dump, and whether OVN survives.
        clients = {node.address: name for name, node in cloud.hypervisors.items()}
        self.machines = {
            **{node: ("hypervisor", [{"type": "libvirt"}]) for node in cloud.hypervisors.values()},
            cloud.network: ("switch", [{"type": "dnsmasq"}, {"type": "ovs"}]),
            cloud.storage: ("storage", [{"type": "rbd", "pool": "volumes", "clients": clients}]),
        }
        if cloud.driver.name == "ovn":
            libvirt = {"type": "libvirt", "ovs": {"southbound": {"database": cloud.driver.southbound}}}
            self.machines |= dict.fromkeys(cloud.hypervisors.values(), ("hypervisor", [libvirt]))
            self.machines[cloud.network] = ("switch", [{"type": "ovn"}])
            self.machines[cloud.controller] = ("switch", [{"type": "daemons"}])

    def run(self, *arguments):
        env = {"ROLLCALL_SITE": str(self.site), "ROLLCALL_CONFIG": str(self.site / "clients/operate/client.toml")}
        env["MARIADB_HOME"] = str(self.folder)
        return self.cloud.controller.run("env", "--chdir", self.folder, ROLLCALL, *arguments, env=env)

    def ask(self, *arguments):
        return json.loads(self.run(*arguments, "--json"))

    def install(self, dump, newer=()):
        """Nothing of Rollcall is on any machine before the disaster. `newer` are hypervisors that the dump lacks."""
        controller = self.cloud.controller
        self.run("init", self.site, *["--host", controller.address] * 3, "--gateways", 1)
        for n in range(3):
            controller.start(f"replica-{n}", ROLLCALL, "server", "--config", self.site / f"replica-{n}/server.toml")
        wait_for("the store", lambda: self.ask("status"))
        self.run("backup", "convert", dump, "--out", self.folder / "backup")
        with (self.folder / "backup/hosts.csv").open("r+", newline="") as file:
            columns = next(csv.reader(file.readlines()))
            csv.DictWriter(file, columns).writerows({"host": host, "kind": "hypervisor"} for host in newer)
        self.run("enroll", "agents", "--roster", self.folder / "backup/hosts.csv", "--out", self.site / "agents")
        for node, (kind, sources) in self.machines.items():
            config = self.site / "agents" / node.name / "agent.toml"
            machine = {"kind": kind, "rack": f"rack-{node.name}", "sources": sources}
            config.write_text(tomli_w.dumps(tomllib.loads(config.read_text()) | {"machine": machine}))
            node.start("rollcall-agent", ROLLCALL, "agent", "--config", config)

    def rebuild(self, dump, silent=(), confirm=True):
        self.run("rebuild", "--backup", dump)
        self.wait_for_hosts(silent)
        if confirm:
            self.confirm_roster()

    def confirm_roster(self):
        self.run("roster", "confirm", "--why", "checked against the racks")

    def hosts(self):
        return {host["host"]: host for host in self.ask("hosts")}

    def wait_for_hosts(self, silent=()):
        wanted = {node.name: "silent" if node in silent else "covered" for node in self.machines}
        wait_for(
            f"hosts to be {wanted}",
            lambda: {name: each["status"] for name, each in self.hosts().items()}.items() >= wanted.items(),
        )

    def vm(self, vm):
        reading = self.ask("get", "vm", vm)
        return reading["state"], reading["reason"] or reading["host"]

    def wait_until_complete(self):
        def is_complete():
            seal_if_asked(self)
            return self.ask("status")["cloud"] == "complete"

        try:
            wait_for("the cloud to be complete", is_complete)
        except TimeoutError as error:
            raise TimeoutError(f"{error}. The queue has {self.ask('queue')}") from error

    def request_hold(self, hosts=()):
        plan = self.folder / "hold.json"
        plan.unlink(missing_ok=True)
        self.run("plan", "hold", *(f"--host={host}" for host in hosts), "--out", plan)
        self.run("approve", plan, "--yes")
        self.run("apply", plan, "--why", "the database is being repaired")

    def hold(self, silent=()):
        """Signs no warrant for a silent host, so its daemons run free when it returns, as if they beat its agent."""
        reachable = {node.name for node in self.machines if node not in silent}
        self.request_hold(sorted(reachable) if silent else ())
        wait_for(
            "the hosts to be fenced",
            lambda: {name for name, host in self.hosts().items() if host["fenced"]} == reachable,
        )

    def hand_back(self, *options, repair=None, without=(), meanwhile=lambda: None):
        arguments = "handback", *[f"--repair={repair}"] * bool(repair), "--out", self.folder / "handback", *options
        with ThreadPoolExecutor(2) as pool:
            command, others, marks = pool.submit(self.ask, *arguments), pool.submit(meanwhile), {}
            while wait([command], 0.2).not_done:
                marks |= self.cloud.start_killed_daemons()
                if others.done() and others.exception():
                    self.run("handback", "--cancel")
                    others.result()
            answer = command.result()
        others.result()
        assert marks.keys() == {(node, program) for node, program in self.cloud.daemons if node.name not in without}
        self.cloud.wait_until_at_work(marks)
        return answer

    def recover(self, dump, *options):
        """Runs `recover` with each answer that it asks for, and returns those. It starts the control plane when due."""
        answers, given = {}, ("recover", "--dump", dump, *self.northbound(), *options)

        def answer_all():
            while True:
                try:
                    return self.run(*given, *(f"--answer={name}={value}" for name, value in answers.items()))
                except CommandFailed as error:
                    if not (asked := re.search(r"again with --answer (\w+)=(\S+)", str(error))) or asked[1] in answers:
                        raise
                    answers[asked[1]] = asked[2]

        with ThreadPoolExecutor(2) as pool:
            command, started = pool.submit(answer_all), None
            while wait([command], 0.2).not_done:
                self.cloud.start_killed_daemons()
                if not started and self.progress().stage == "releasing":
                    started = pool.submit(self.cloud.start_anew)
                if started and started.done() and started.exception():
                    self.run("handback", "--cancel")
                    started.result()
            command.result()
        started.result()
        return answers

    def progress(self):
        """Of the hand-back. No command only shows it."""
        with Client.from_file(self.site / "clients/operate/client.toml") as client:
            return client.handback()

    def signed_dump(self):
        """The options that hand back to the databases as they are now, despite what `compare` finds."""
        dump, signed = self.dump_again(), self.folder / "signed.txt"
        with contextlib.suppress(CommandFailed):
            self.run("compare", dump, "--out", signed)
        return "--backup", dump, "--accept", signed

    def export(self, name, dump, *options):
        """The repair's folder. The tables beside it are for whoever looks into a failure."""
        self.run("export", "--format", "csv", "--out", self.folder / f"{name}-tables")
        return self._write_repair(self.folder / name, dump, *options)

    def _write_repair(self, out, dump, *options):
        northbound = () if any("@ovn" in str(option) for option in options) else self.northbound()
        self.run("export", "--format", "openstack", "--dump", dump, *northbound, *options, "--out", out)
        self._inputs[out] = dump, bool(northbound)
        return out

    def northbound(self):
        """The option that gives a fresh copy of it, under OVN."""
        if self.cloud.driver.name != "ovn":
            return ()
        copy = self.folder / "northbound.db"
        copy.write_text(self.cloud.network.run("ovsdb-client", "backup", "unix:/run/ovn/ovnnb_db.sock"))
        return "--northbound", copy

    def verify(self, repair, dump, *options):
        northbound = self.northbound() if self._inputs[repair][1] else ()
        return self.ask("verify", repair, "--dump", dump, *northbound, *options)

    def export_approved(self, name, dump, *options):
        """The same, after the operator has approved all that seems gone."""
        gone = self.export(f"{name}-unapproved", dump, *options) / "gone.txt"
        return self._write_repair(self.folder / name, dump, *options, "--delete", gone)

    def apply(self, repair, release=True):
        """With `release`, the operator has found no transfer of a detached volume.

        Without OVN's database, a test that has not verified gets the repair by itself, with nothing to catch a flaw.
        """
        (dump, has_northbound), verified = self._inputs[repair], repair / "verified.sql"
        if has_northbound and not verified.exists():
            self.verify(repair, dump)
        bare = IS_VERIFIED + (repair / "repair.sql").read_text()
        self.cloud.database.execute(verified.read_text() if verified.exists() else bare)
        if release:
            self.cloud.database.execute((repair / "release-volumes.sql").read_text())

    def dump_again(self):
        return self.cloud.database.dump(self.folder / "in-use.sql", *self.cloud.lost_databases)
