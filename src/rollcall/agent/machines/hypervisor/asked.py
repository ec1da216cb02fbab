"""A running domain's note of the devices that its guest was asked to release. The guest may agree at any time.

The note is in the live metadata, so it outlasts all of the agent's files.
"""

from contextlib import suppress
from xml.etree.ElementTree import Element, SubElement, tostring

import msgspec

from rollcall.agent.machines.hypervisor.hot_plugged import plugging_of
from rollcall.agent.machines.source import Reading, fields_of
from rollcall.model.machine import Queued

NAMESPACE = "urn:rollcall:asked:1"


def _open_notes(running: Element) -> list[Element]:
    """Returns those whose device is still there. A saved definition may have one of an earlier run."""
    notes = running.findall(f"metadata/{{{NAMESPACE}}}*/*")
    devices = {plugging_of(device) for device in running.iterfind("devices/*")} if notes else ()
    return [note for note in notes if note.get("run") == running.get("id") and note.get("device") in devices]


def orders_in(running: Element, host: str) -> list[Queued]:
    """Returns the orders that this domain's guest may yet grant. It may have brought one from another host."""
    found = []
    for note in _open_notes(running):
        with suppress(LookupError, ValueError, msgspec.DecodeError):
            order, own = msgspec.json.decode(note.text or "", type=Queued), Reading(host)
            for table in order.rows if order.action in ("detach", "unplug") else ():
                for fields in fields_of(order.rows, table):
                    own.add(table, fields)
            found += [Queued(order.action, own.tables)] if own.tables else []
    return found


def note(running: Element, *more: tuple[Element, Queued]) -> str | None:
    """Returns the note with these devices and their orders added, or None if it would be empty."""
    texts = {each.attrib["device"]: each.text for each in _open_notes(running)}
    texts |= {plugging_of(device): msgspec.json.encode(order).decode() for device, order in more}
    orders = Element("orders")
    for device, text in texts.items():
        SubElement(orders, "order", run=running.get("id", ""), device=device).text = text
    return tostring(orders, encoding="unicode") if texts else None
