"""Awkward but ordinary input, on which both the store and the drill's checker must be right."""

import csv
import json
import shlex

from tests.outsider.estate import row


def semicolon_backup(e):
    class Semicolons(csv.excel):
        delimiter = ";"

    e.vm("deleted", "west2", "west", "172.20.2.9")
    e.take_backup()
    e.drop("deleted", "p-deleted")
    e.backup_dialect = Semicolons
    e.read(3, "reserved", subnet="west", ip="172.20.2.9")
    e.controls(3)
    e.scopes["cloud"] = "complete"


def deleted_volume(e):
    """A dark switch may lead to a storage node that nothing else names."""
    e.take_backup()
    e.backup["volumes"].append(row("volumes", "deleted", "disks", 1, "proj", "false"))
    e.fault(0, "cut", "sw-west")
    e.controls(3)
    e.ends("volumes", "deleted", "unknown/unconfirmed")


def odd_ids(e):
    """Each VM is on two hosts, and the queue's commands must name exactly that VM."""
    ids = ["--force", "大阪\u3000二号", "thin\u2009space", "first\nsecond", "it's $HOME", "y" * 1200]
    e.settled_for_s = 3  # A conflict is queued after 2 s, by a clock of whole seconds.
    e.take_backup()
    for vm in ids:
        for host in ("west1", "west2"):
            e.add("vms", vm, host, "", "proj", 1, 512, "running")
        e.read(3, "unknown/conflict", vm=vm)
    e.operator(3, "queue --json")
    e.controls(3)

    def named(result):
        listed = json.loads(result.operator[0]["stdout"])
        commands = [command for item in listed for command in item["commands"]]
        words = {word for command in commands for word in shlex.split(command)}
        return all(vm in words for vm in ids)

    e.checks.append(("the queue's commands do not carry the ids", named))
