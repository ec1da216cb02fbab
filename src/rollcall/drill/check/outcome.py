"""Judges the run as a whole: its record, its figures, and what the estate's author says should be left."""

import math
from collections import Counter

import numpy as np

from rollcall.drill.check.files import Files
from rollcall.drill.check.fleet import NEVER, Fleet
from rollcall.drill.check.verdicts import Promise, Tally
from rollcall.drill.check.view import View

TIMINGS = ("settled_s", "first_provision_s", "connect_s", "rows_resent", "queue_items", "replica_peak_mib")


def check_record(files: Files, tally: Tally) -> None:
    lines = Counter(answer["id"] for answer in files.history)
    asked = Counter(event["id"] for event in files.events if "read" in event or "provision" in event)
    for name in asked | lines:
        tally.require(Promise.OUTPUT, lines[name] == asked[name], f"history.jsonl has {lines[name]} lines for {name}")
    for name in TIMINGS:
        tally.require(Promise.OUTPUT, name in files.timings, f"timings.json lacks {name}")


def check_figures(fleet: Fleet, end: View, tally: Tally) -> None:
    files = fleet.files
    tally.require(Promise.OPENED, files.timings.get("settled_s") is not None, "The rebuild never settled")
    resent, allowance = files.timings.get("rows_resent") or 0, _rows_of_restarted_agents(fleet)
    tally.require(Promise.NO_SECOND_STORM, resent <= allowance, f"{resent} rows were sent again; {allowance} may be")
    if files.planted:
        _check_queue(fleet, end, tally)
        _check_recovery(fleet, tally)


def _rows_of_restarted_agents(fleet: Fleet) -> int:
    """An agent that restarts may have lost the base of its next difference, and then can only send everything."""
    starts = Counter(
        name for event in fleet.files.events if event.get("fault") == "start_agent" for name in fleet.named(event)
    )
    starts.update(fleet.agents * len(fleet.rollbacks))  # A store that was rolled back has lost what it saved.
    retired = ((host, act) for host in fleet.hosts.values() for act in host.retired)
    starts.update(host.name for host, act in retired if host.up_during(act.at, NEVER))  # It was told to drop these.
    total = 0
    for folder in (fleet.files.live, fleet.files.after) if starts else ():
        for table in (table for table in folder.values() if "host" in table.columns):
            hosts = table.words["host"]
            rows = np.bincount(table.columns["host"], minlength=len(hosts.texts))
            total += sum(int(rows[hosts.codes[name]]) * count for name, count in starts.items())
    return total


def _check_queue(fleet: Fleet, end: View, tally: Tally) -> None:
    planted, items = fleet.files.planted, fleet.files.timings.get("queue_items") or 0
    dark_racks = {host.rack for host in fleet.hosts.values() if end.surely_misses(host)}
    causes = len(dark_racks) + sum(not conflict.get("resolved") for conflict in planted["conflicts"])
    # A silent host that the store cannot place in its rack is a cause of its own.
    most = math.floor((causes + len(end.unplaced(surely=False))) * 1.1) + len(planted["leftover_kinds"])
    most += "unfiltered" in fleet.files.reported["hosts"]  # One item offers every seal.
    most += bool(fleet.files.export["attachments"].holds("state", "reserved").any())  # One item covers them all.
    tally.require(Promise.QUEUE, causes <= items <= most, f"The queue has {items} items, not from {causes} to {most}")


def _check_recovery(fleet: Fleet, tally: Tally) -> None:
    files = fleet.files
    for act in fleet.acts:
        too_early = act.args[0] == "seal" and act.refused and act.at < fleet.settled  # The backup may not be all in.
        tally.require(
            Promise.RECOVERED, act.ok or too_early or act.sealed_nothing, f"`rollcall {' '.join(act.args)}` failed"
        )
    resolved = [conflict for conflict in files.planted["conflicts"] if conflict.get("resolved")]
    for conflict in resolved:
        kind, name, keep = conflict["kind"], conflict["id"], conflict["keep"]
        table, key, column = {
            "vm": ("vms", (name,), "host"),
            "ip": ("ips", (conflict.get("subnet", ""), name), "port"),
            "volume": ("attachments", (name, keep), "vm"),
        }[kind]
        shown = [(row["state"], row[column]) for row in files.export[table].find(key)]
        tally.require(
            Promise.RECOVERED, shown == [("live", keep)], f"The {kind} {name} is not live with {keep}: {shown}"
        )
    if resolved:
        cloud = [row["state"] for row in files.scopes if row["scope"] == "cloud"]
        tally.require(Promise.RECOVERED, cloud == ["complete"], f"The recovery ended with the cloud {cloud}")
