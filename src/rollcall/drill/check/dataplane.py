"""Compares `after/` with what the events leave, and demands a provision or an approved plan for each difference.

The differences that have one become part of the truth, so that later answers are judged against them.
"""

import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from rollcall.drill.check.files import COLUMNS, Files, Record, Row, Table, among, blend, canonical, key_of
from rollcall.drill.check.fleet import LAG_S, NEVER, SLACK_S, Act, Fleet
from rollcall.drill.check.truth import Truth
from rollcall.drill.check.verdicts import Promise, Tally

CREATING = ("create", "bind", "export")
Change = tuple[str, Row]


def describe(table: str, row: Row) -> str:
    return f"{table} row ({', '.join(row[column] for column in COLUMNS[table])})"


def _only_in(table: Table, other: Table, columns: tuple[str, ...]) -> list[Row]:
    ours, theirs = (blend(*(each.columns[column] for column in columns)) for each in (table, other))
    return table.rows(np.flatnonzero(~among(ours, theirs)))


def _differences(truth: Truth, table: str) -> tuple[list[Row], list[Row]]:
    """The rows that should be in `after/` and are not, and those that are and should not be."""
    files = truth.files
    live, after, columns = files.live[table], files.after[table], files.reported[table]
    with ThreadPoolExecutor() as pool:
        sides = pool.map(_only_in, (live, after), (after, live), (columns, columns))
        keys = {key_of(table, row) for rows in sides for row in rows}
    missing, extra = [], []
    for key in sorted(keys | {key for name, key in truth.changed if name == table}):
        expected, actual = [life.row for life in truth.lives(table, key) if life.died == NEVER], after.find(key)
        missing += [row for row in expected if row not in actual]
        extra += [row for row in actual if row not in expected]
    return missing, extra


class DataPlane:
    def __init__(self, truth: Truth, tally: Tally) -> None:
        self.truth, self.tally, self.files = truth, tally, truth.files
        self.attempts: dict[str, list[Record]] = defaultdict(list)  # By VM.
        for request in self.files.requests:
            if "provision" in request:
                self.attempts[request["provision"]["vm"]].append(request)
        self.accepted: dict[str, list[Record]] = defaultdict(list)  # The store's commands, by host.
        for command in self.files.commands:
            if command["accepted"] and command["sender"] == "store":
                self.accepted[command["host"]].append(command)
        self.created: dict[str, list[Change]] = defaultdict(list)  # What provisions added, by VM.
        self._port_vms: dict[str, str] = {}

    def check(self) -> None:
        self._check_commands()
        self._first_asked = self._first_requests()
        for table in COLUMNS:
            self.tally.count(Promise.UNDISTURBED, times=self.files.live[table].length)
            if table == "subnets":
                self._check_subnets()
                continue
            missing, extra = _differences(self.truth, table)
            for row in missing:
                if not self._explain_loss(table, row):
                    self.tally.fail(Promise.UNDISTURBED, f"The {describe(table, row)} is gone, with no approved plan")
            for row in extra:
                if not self._explain_gain(table, row):
                    self.tally.fail(Promise.UNDISTURBED, f"The {describe(table, row)} is new, and nobody asked for it")

    def _check_subnets(self) -> None:
        """A subnet may rightly drop out with its last address, but none may change."""
        for row in self.files.after["subnets"].rows():
            before = self.files.live["subnets"].find((row["subnet"],))
            if before and ("subnets", (row["subnet"],)) not in self.truth.changed:
                same = all(row[column] == before[0][column] for column in ("network", "registrar"))
                self.tally.require(Promise.UNDISTURBED, same, f"Subnet {row['subnet']} was changed")

    def _check_commands(self) -> None:
        zombie = [command for command in self.files.commands if command["sender"] != "store"]
        for command in zombie:
            message = f"{command['host']} accepted the zombie's {command['action']} of {command['resource']}"
            self.tally.require(Promise.ZOMBIE, not command["accepted"], message)
        attacked = {command["host"] for command in zombie}
        for event in self.files.events:
            if event.get("fault") == "zombie":
                running = [name for name in self.truth.fleet.named(event) if not self.truth.fleet.host(name).troubled]
                tested = attacked.intersection(self.truth.fleet.named(event)) or not running
                self.tally.require(Promise.ZOMBIE, tested, f"The zombie at {event['at']} s reached no agent")
        approved = _approved_steps(self.files, self.truth.fleet)
        for host, commands in self.accepted.items():
            for command in commands:
                if command["action"] not in CREATING:
                    step = (host, command["action"], command["resource"])
                    allowed = any(
                        at <= command["at"] + SLACK_S and (steps is None or step in steps) for at, steps in approved
                    )
                    message = f"{host} obeyed {command['action']} of {command['resource']}, which nobody approved"
                    self.tally.require(Promise.UNDISTURBED, allowed, message)

    def _command_for(self, table: str, row: Row) -> Record | None:
        """The accepted command that removes this row, if any. A stop counts only if no delete does."""
        vm = row.get("vm", "")
        if table == "ips":
            vm = next((life.row["vm"] for life in self.truth.lives("ports", (row["port"],))), "")
        for command in sorted(self.accepted[row["host"]], key=lambda command: command["action"] == "stop"):
            action, resource = command["action"], command["resource"]
            if (
                (action == "delete" and resource == vm)
                or (action == "stop" and table == "vms" and resource == vm)
                or (action in ("unbind", "unassign") and table == "ips" and _names(resource, row["ip"]))
                or (action == "unplug" and resource == row.get("port"))
                or (action == "detach" and table == "attachments" and (row["volume"] in resource or resource == vm))
                or (action == "unexport" and table == "exports" and row["volume"] in resource)
            ):
                return command
        return None

    def _explain_loss(self, table: str, row: Row) -> bool:
        if command := self._command_for(table, row):
            why = "detached" if command["action"] == "detach" else "deleted" if command["action"] == "delete" else ""
            self.truth.remove(table, row, command["at"] - SLACK_S, command["at"] + SLACK_S, why)
        return command is not None

    def _first_requests(self) -> dict[str, float]:
        """When each subnet and volume was first asked for."""
        first: dict[str, float] = {}
        for request in sorted(self.files.requests, key=lambda request: request["sent"]):
            for column in ("subnet", "volume"):
                first.setdefault(request.get("provision", {}).get(column, ""), request["sent"])
        return first

    def _explain_gain(self, table: str, row: Row) -> bool:
        if table == "vms" and row["power"] == "stopped" and (stop := self._command_for(table, row)):
            self.truth.add(table, row, stop["at"] - SLACK_S, stop["at"] + SLACK_S)
            return any(life.row | {"power": "stopped"} == row for life in self.truth.lives(table, (row["vm"],))[:-1])
        vm = self._port_vms.get(row["port"], "") if table == "ips" else row.get("vm", "")
        if table == "ports":
            self._port_vms[row["port"]] = vm
        if attempts := self.attempts.get(vm):
            confirmed = min((each["done"] for each in attempts if each["outcome"] == "created"), default=None)
            last_command = max((command["at"] for command in self.accepted[row["host"]]), default=0)
            sure = last_command + LAG_S if confirmed is None else confirmed
            self.truth.add(table, row, min(each["sent"] for each in attempts), sure, provisioned=True)
            self.created[vm].append((table, row))
            return True
        # An export does not say whom it was made for, and a provision that failed may leave it or a binding behind.
        action, column = {"exports": ("export", "volume"), "ips": ("bind", "subnet")}.get(table, ("", "host"))
        name = row.get("ip", row.get("volume", ""))
        names = [name, *(other for other, volume in self.files.volume_ids.items() if volume == name)]
        commands = (each for each in self.accepted[row["host"]] if each["action"] == action)
        times = [each["at"] for each in commands if any(name in each["resource"] for name in names)]
        if times and row[column] in self._first_asked:
            self.truth.add(table, row, min(times) - SLACK_S, max(times) + SLACK_S, provisioned=True)
            return True
        return False


def _names(resource: str, ip: str) -> bool:
    return any(canonical("ip", word) == ip for word in resource.replace("/", " ").replace("@", " ").split())


def _approved_steps(files: Files, fleet: Fleet) -> list[tuple[float, set[tuple[str, str, str]] | None]]:
    """When each approval was given and, if its plan was kept, for which hosts, actions and resources."""

    def steps(act: Act) -> set[tuple[str, str, str]] | None:
        for word in act.args[1:]:
            if (path := files.out / "operator" / word).is_file() and (plan := json.loads(path.read_bytes())).get(
                "steps"
            ):
                return {(step["host"], step["action"], step["resource"]) for step in plan["steps"]}
        return None

    return [(act.at, steps(act)) for act in fleet.acts if act.args[0] == "approve" and act.ok]
