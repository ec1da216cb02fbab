"""Judges a drill's hand-back, by what the machines had before and after it and by the commands that they obeyed."""

import json
import re
from collections import Counter
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv

from rollcall.drill.check.verdicts import SHOWN_VIOLATIONS, Verdict

CLOSED = "The hand-back closed provisioning, and exported all that it had made"
COMPARED = "Nothing unknown was called equal, and nothing equal was called different"
WATCHED = "Daemons were released in growing batches, and held again at a change"
STANDBY = "The store stood by again, and came back for the hosts that it had left"
FENCED = "The old controller stayed refused, and a second incident fenced again"
UNDISTURBED = "Through the hand-back, reads were true and nothing else changed"
REPORTED = "Each customer's report has what was done, and nothing of others"
_TABLES = ("vms", "ports", "ips", "volumes", "attachments", "exports")
_RELEASED = "Released the daemons of "
_UUID = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}")
Record = dict[str, Any]


def _lines(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_bytes().splitlines()]


def _rows(path: Path, *columns: str) -> list[Any]:
    options = pyarrow.csv.ConvertOptions(include_columns=columns, column_types=dict.fromkeys(columns, pa.string()))
    table = pyarrow.csv.read_csv(path, None, pyarrow.csv.ParseOptions(newlines_in_values=True), options)
    return list(zip(*(table[column].to_pylist() for column in columns), strict=True))


class HandBack:
    def __init__(self, estate: Path, out: Path) -> None:
        self._estate, self._before, self._out = estate, out / "after", out / "handback"
        self._cast: Record = json.loads((estate / "handback.json").read_bytes())
        self._verdicts: dict[str, Verdict] = {}

    def _require(self, promise: str, holds: object, message: str) -> None:
        verdict = self._verdicts.setdefault(promise, Verdict(promise))
        verdict.checked, verdict.violated = verdict.checked + 1, verdict.violated + (not holds)
        verdict.violations += [message] * (not holds and verdict.violated <= SHOWN_VIOLATIONS)

    def check(self) -> list[Verdict]:
        try:
            self._steps = {step["step"]: step for step in _lines(self._out / "steps.jsonl")}  # The last of each name.
            self._history, self._commands = (_lines(self._out / f"{name}.jsonl") for name in ("history", "commands"))
            self._vms = dict[str, str](_rows(self._out / "after/vms.csv", "vm", "host"))
            for part in (self._closing, self._comparing, self._batches, self._standby, self._plane, self._reports):
                part()
        except (OSError, LookupError, ValueError) as error:
            self._require(STANDBY, False, f"The record of the hand-back is not whole: {error!r}")
        return list(self._verdicts.values())

    def _answer(self, step: str) -> Any:
        return self._steps[step]["answer"]

    def _obeyed(self, action: str, start: float, end: float) -> list[Record]:
        done = (each for each in self._commands if each["accepted"] and each["reason"] != "already done")
        return [each for each in done if each["action"] == action and start <= each["at"] < end]

    def _closing(self) -> None:
        closed, second = self._steps["close"]["done"], self._steps["second loss"]["at"]
        self._require(CLOSED, self._answer("close")["stage"] == "closed", "It did not drain")
        unsettled = self._answer("close")["unsettled"]
        late = [each for each in self._obeyed("create", closed, second) if each["resource"] not in unsettled]
        self._require(CLOSED, not late, f"VMs were made after the export: {late[:3]}")
        exported = {vm for vm, state in _rows(self._out / "records/export/vms.csv", "vm", "state") if state != "absent"}
        taken = Counter(ip for subnet, ip in _rows(self._before / "ips.csv", "subnet", "ip") if subnet == self._subnet)
        for line in (line for line in self._history if "outcome" in line):
            vm, outcome, exists = line["vm"], line["outcome"], line["vm"] in self._vms
            self._require(CLOSED, outcome == "uncertain" or exists == (outcome == "created"), f"{vm} was {outcome}")
            if exists and not any(each["resource"] == vm for each in self._obeyed("create", second, float("inf"))):
                self._require(
                    CLOSED, vm in exported or vm in unsettled, f"The export lacks {vm}, asked for at {line['sent']} s"
                )
            if outcome == "created":
                self._require(CLOSED, not taken[line["ip"]], f"{vm} was given {line['ip']}, which was taken")
                taken[line["ip"]] += 1

    @property
    def _subnet(self) -> str:
        return str(self._cast["subnet"])

    def _comparing(self) -> None:
        """Of the store's own export, while some hosts are dark."""
        found, dark = self._answer("compare"), self._answer("held again")["dark"]
        changes = {change for by in found["totals"].values() for change in by}
        self._require(COMPARED, (self._steps["compare"]["exit"], changes) == (1, {"unknown"}), f"{found['totals']}")
        self._require(COMPARED, found["totals"]["host"]["unknown"] >= len(dark), "It named too few dark hosts")
        self._require(COMPARED, self._answer("gate").get("code") == "database-differs", "It went on unasked")
        self._require(COMPARED, not self._obeyed("restart", 0, self._steps["gate"]["done"]), "It released too early")

    def _batches(self) -> None:
        stopped, held = self._answer("stopped"), self._answer("held again")["held"]
        harmful, again = self._cast["harmful"], self._steps["again"]["at"]
        is_named = any(line.startswith(f"{harmful}: ") for line in (stopped["stop"] or {}).get("evidence", ()))
        self._require(WATCHED, self._steps["stopped"]["exit"] == 1 and is_named, f"It ended {stopped['stage']}")
        passed, largest = set[str](), 0
        for record in self._answer("audit"):
            if record["what"].startswith(_RELEASED):
                batch = record["what"].removeprefix(_RELEASED).split(", ")
                self._require(WATCHED, len(batch) <= max(4 * largest, 1), f"{len(batch)} hosts followed {largest}")
                largest = max(largest, len(batch))
                passed.update(batch if record["index"] < stopped["index"] else ())
        self._require(WATCHED, largest > 1 and harmful not in passed, "No batch grew, or the harmful one passed")
        for host in {each["host"] for each in self._obeyed("restart", 0, again)} - passed:
            self._require(WATCHED, host in held and host in stopped["batch"], f"{host} was not held again")

    def _standby(self) -> None:
        for name in ("handed back", "handed back late", "handed back twice"):
            machines, left = self._answer(f"{name}: daemons"), sorted(self._answer(name).get("left", ()))
            self._require(STANDBY, self._answer(f"{name}: status")["phase"] == "standby", f"Not in standby: {name}")
            self._require(STANDBY, left == machines["dark"], f"It named {left[:5]}, and not {machines['dark'][:5]}")
            self._require(STANDBY, set(machines["held"]) <= set(left), f"Still held: {machines['held'][:5]}")
        hosts, since = {host for (host,) in _rows(self._before / "hosts.csv", "host")}, self._steps["again"]["at"]
        zombie = [each for each in self._commands if each["sender"] != "store" and each["at"] > since]
        for each in zombie:
            self._require(FENCED, not each["accepted"], f"{each['host']} accepted the zombie's {each['action']}")
        self._require(FENCED, {each["host"] for each in zombie} == hosts, "The zombie did not reach every agent")
        self._require(FENCED, set(self._answer("second hold")["held"]) == hosts, "Not every host was held again")
        ordered = (re.match(r"Ordered the rebuild in generation (\d+)", each["what"]) for each in self._answer("audit"))
        numbers = [int(found[1]) for found in ordered if found]
        self._require(FENCED, numbers[-1] > numbers[0], "The second incident has the first one's generation")

    def _plane(self) -> None:
        for line in (line for line in self._history if line.get("state", "unknown") != "unknown"):
            is_true = (line["state"], line["host"]) == ("live", self._vms[line["vm"]])
            self._require(UNDISTURBED, is_true, f"{line['vm']} read {line['state']} at {line['done']} s")
        cast, folders = self._cast, (self._before, self._out / "after")
        vms = {cast["deleted"], cast["stopped"], *(line["vm"] for line in self._history if "outcome" in line)}
        ours = vms | {port for at in folders for port, vm in _rows(at / "ports.csv", "port", "vm") if vm in vms}
        volumes = {volume for volume, vm in _rows(self._before / "attachments.csv", "volume", "vm") if vm in vms}
        bound = {each["resource"] for each in self._obeyed("bind", 0, float("inf"))}
        harmed = 0
        for table in _TABLES:
            before, after = (set((folder / f"{table}.csv").read_text().splitlines()) for folder in folders)
            for row in before ^ after:
                cells = set(row.split(","))
                excuses = ours | (volumes if table == "exports" else bound if row in after else set())
                is_harm = table == "vms" and cast["harmful"] in cells and cells.isdisjoint(ours) and harmed < 2
                harmed += is_harm
                self._require(
                    UNDISTURBED, is_harm or cells & excuses, f"Nobody asked for this change of {table}: {row}"
                )

    def _reports(self) -> None:
        owners: dict[str, set[str]] = {}
        for folder in (self._estate / "backup", self._before, self._out / "after"):
            projects = dict(_rows(folder / "vms.csv", "vm", "project"))
            ports = [(port, projects.get(vm, "")) for port, vm in _rows(folder / "ports.csv", "port", "vm")]
            for id, project in (*projects.items(), *ports, *_rows(folder / "volumes.csv", "volume", "project")):
                owners.setdefault(id, set()).add(project)
        pages = {path.stem: path.read_text() for path in (self._out / "records/customers").iterdir()}
        for project, page in pages.items():
            foreign = [id for id in _UUID.findall(page) if project not in owners.get(id, {project})]
            self._require(REPORTED, not foreign, f"The report for {project} names {foreign[:3]}")
        made = {each["resource"] for each in self._obeyed("create", 0, self._steps["close"]["done"])}
        for vm in (self._cast["deleted"], self._cast["stopped"], *made.intersection(self._vms)):
            for project in owners[vm] - {""}:
                deeds = pages.get(project, "").partition("What differs")[0]
                self._require(REPORTED, vm in deeds, f"The report for {project} does not say what was done to {vm}")
