"""The reports of a repair, as text and as JSON: what it withholds, what it could not recover, and what it changes."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from rollcall.openstack.repair import policy
from rollcall.openstack.repair.entries import Entry, Standing
from rollcall.openstack.repair.sql import one_line
from rollcall.openstack.repair.work import Topic, Work

FORMAT = 1  # Of report.json.
HOSTS_NOT_WHOLE = (
    "The list of hosts is not proven whole, so whatever no agent reports may run on a host that nobody listed. "
    "See `rollcall queue`, add any host racked since the dump, and run `rollcall roster confirm`."
)
WHILE_HOSTS_ARE_SILENT = "Whatever they could hold is withheld. Repair again once they have reported."
WHILE_HOSTS_ARE_LEFT_OUT = (
    "Their own VMs stay as in the dump. But any VM, volume or network may have come to them since, so nothing is "
    "proven gone or free. To end that, start an agent on each, or remove it from nova, and repair again."
)


def report_lines(work: Work, title: str) -> Iterator[str]:
    yield title
    if work.evidence.dark:
        yield from ("", f"Hosts that have not reported: {', '.join(map(one_line, work.evidence.dark))}")
        yield WHILE_HOSTS_ARE_SILENT
    if work.evidence.left_out:
        yield from ("", f"Hypervisors that have no agent: {', '.join(map(one_line, work.evidence.left_out))}")
        yield WHILE_HOSTS_ARE_LEFT_OUT
    if not work.evidence.hosts_whole:
        yield from ("", HOSTS_NOT_WHOLE)
    for topic in Topic:
        if found := work.findings.get(topic):
            yield from ("", f"{topic.value} ({len(found)})")
            yield from (f"  {one_line(text)}" for text in found)
    yield from ("", "No agent reads these, so they stay as in the dump, and newer ones are lost")
    yield from (f"  {what}" for what in _unshown(work).values())
    harmless = (each for *_, each in policy.entries() if isinstance(each, policy.Harmless))
    yield from sorted({f"  {each.what}" for each in harmless if each.is_missed})
    yield "  Owners' wishes that a volume be deleted with its VM (delete_on_termination). It is kept"
    yield from ("", "These come back as dumped, since no machine shows what has changed in them")
    yield from (f"  {service}: {what}" for service, what in policy.UNREPAIRED.items())


def withholdings(report: Path) -> list[str]:
    """Return what this report says will keep customers from making things, with what to do about it."""
    headings = tuple(f"{topic.value} (" for topic in (Topic.DISABLED, Topic.RANGES, Topic.SEGMENTS))
    found = [line for line in report.read_text("utf-8").splitlines() if line.startswith(headings)]
    return found + ["`rollcall queue` says what keeps those out of use. Mend that, and repair again."] * bool(found)


def report_json(work: Work, title: str) -> Iterator[str]:
    """Yield the lines of report.json, with one for each entry, so that grep finds all about a resource."""
    evidence = work.evidence
    head = {"format": FORMAT, "title": title, "silent_hosts": evidence.dark, "hosts_without_agent": evidence.left_out}
    head["hosts_whole"] = evidence.hosts_whole
    lists: dict[str, list[object]] = {
        "services": [
            {"service": name, "standing": Standing.DUMPED, "why": why} for name, why in policy.UNREPAIRED.items()
        ],
        "columns": [
            {"service": service, "table": table, "columns": columns, "standing": _standing(work, treatment)}
            for service, table, columns, treatment in policy.entries()
        ],
        "resources": [
            *(Entry(kind, policy.EVERY, "exists", Standing.LOST, False, why) for kind, why in _unshown(work).items()),
            *(work.entries[key] for key in sorted(work.entries)),
        ],
    }
    yield _json(head).removesuffix("}")
    for name, items in lists.items():
        yield f',"{name}":['
        yield from (_json(item) + "," * (number < len(items)) for number, item in enumerate(items, 1))
        yield "]"
    yield "}"


def _unshown(work: Work) -> dict[str, str]:
    return policy.UNSHOWN | ({} if work.is_all_in_ovn else policy.UNSHOWN_WITHOUT_OVN)


def _json(value: object) -> str:
    return msgspec.json.encode(value).decode()


def _standing(work: Work, treatment: policy.Treatment) -> Standing:
    """Return how a column stands in each row of which no entry speaks."""
    if isinstance(treatment, policy.Safe):
        return Standing.SAFE
    if isinstance(treatment, policy.Harmless):
        return Standing.DUMPED
    unread = work.drivers - {*treatment.read_under} - ({policy.Driver.OVN} if work.northbound else set())
    return Standing.DUMPED if unread else Standing.SEEN
