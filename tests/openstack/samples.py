"""A real dump and real exports of one scene in the lab (tests/real/cloud/scene.py), and ways to vary them."""

import csv
import gzip
import json
import re
import shutil
from pathlib import Path

from rollcall.openstack.repair.steps import write_repair

DATA = Path(__file__).with_name("data")
DUMP = DATA / "zed.sql.gz"
NO_EXTENSIONS = "neutron-l3-agent neutron-openvswitch-agent"
OPENING = "-- MySQL dump 10.13\n/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;\n"
CLOSING = "/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;\n\n-- Dump completed on 2027-01-05\n"


def dump_text():
    return gzip.decompress(DUMP.read_bytes()).decode()


def read_table(folder, table):
    with (folder / f"{table}.csv").open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def repair_approved(export, dump, out):
    """Write the repair after an operator has approved all that seems gone."""
    write_repair(export.folder, [dump], out, isolated=export.isolated)
    write_repair(export.folder, [dump], out, delete=out / "gone.txt", isolated=export.isolated)


class Export:
    """A copy of a sample export: `complete`; `dark`, from while hv2 was cut off; or one of a newer release."""

    def __init__(self, name, folder):
        self.folder = shutil.copytree(DATA / name, folder)
        self.isolated = ["hv2"] * (name == "dark")  # What the operator keeps from the message bus.
        self.change("hosts", {}, extensions=NO_EXTENSIONS)  # The samples are older than this attribute.
        if name in ("complete", "dark"):
            self.list_members()

    def list_members(self, without=""):
        """The samples are older than `firewall`. Every port in them has its project's default group."""
        guests = {row["port"] for row in self.rows("ports", owner="")} - {without}
        ips = [row["ip"] for row in self.rows("ips") if row["port"] in guests and row["source"].startswith("agent")]
        members = ["+".join(["@self", *(ip for ip in ips if sign in ip)]) for sign in ".:"]
        rules = "egress,4,,,, egress,6,,,, ingress,4,,,,{} ingress,6,,,,{}".format(*members)
        self.change("ports", {"owner": ""}, firewall=rules)

    def serve(self, where, **options):
        """DHCP gives these to the subnets with these ids, and to the others what it did."""
        before = json.loads(self.one("subnets", **where)["dhcp_options"])
        self.change("subnets", where, dhcp_options=json.dumps(before | options))

    def forget_roster(self):
        manifest = self.folder / "manifest.json"
        manifest.write_text(manifest.read_text().replace('"hosts_whole":true', '"hosts_whole":false'))
        self.isolate("@unlisted")

    def isolate(self, *hosts, when=True):
        """For a test whose repair would rightly be refused. In any other, a refusal is a failure."""
        self.isolated += hosts * when

    def rows(self, table, **where):
        return [row for row in read_table(self.folder, table) if where.items() <= row.items()]

    def one(self, table, **where):
        (row,) = self.rows(table, **where)
        return row

    def vm(self, name):
        return self.one("vms", name=name)["vm"]

    def change(self, table, where, **changes):
        assert self.rows(table, **where)
        self._write(table, [row | changes if where.items() <= row.items() else row for row in self.rows(table)])

    def add(self, table, **row):
        self._write(table, [*self.rows(table), row])

    def remove(self, table, **where):
        self._write(table, [row for row in self.rows(table) if not where.items() <= row.items()])

    def _write(self, table, rows):
        with (self.folder / f"{table}.csv").open("w", newline="", encoding="utf-8") as file:
            writer = csv.DictWriter(file, list(dict.fromkeys(name for row in rows for name in row)))
            writer.writeheader()
            writer.writerows(rows)


def section(report, heading):
    found = re.search(rf"^{heading}.*\n((?:  .*\n)+)", report, re.MULTILINE)
    return found[1].splitlines() if found else []


def locked(report):
    return {line.split()[0] for line in section(report, "VMs locked")}
