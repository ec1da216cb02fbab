"""What a guest's XML says of the cloud's own names for it, and which of its rows' ids are only made up."""

import os
import re
from collections.abc import Iterator, Mapping
from urllib.parse import quote
from xml.etree.ElementTree import Element

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import asked, disks
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.agent.machines.source import Fields, Reading
from rollcall.model.ids import UUID
from rollcall.model.made_up import CARD, ID_COLUMNS, MADE_UP
from rollcall.model.tables import make_row, row_fields

_DESCRIBING = ("name", "title", "description", "hwuuid", "sysinfo", "metadata")
_MOST_UUIDS = 16


def read_site_metadata(domain: Domain, paths: settings.Metadata) -> None:
    """nova's and Rollcall's own guests are described already."""
    if domain.xml is None or domain.manager != "none":
        return
    for column, path in (("name", paths.name), ("project", paths.project)):
        if value := _only_value(domain.xml, path):
            domain.from_site[column] = value
    for nic in domain.nics:
        if sum(each.mac == nic.mac for each in domain.nics) == 1:
            spellings = (paths.port.replace("{mac}", mac) for mac in (nic.mac, nic.mac.upper()))
            if port := _only_value(domain.xml, *spellings):
                nic.site_port = port


def _only_value(root: Element, *paths: str) -> str:
    """Empty if the paths lead to none, or to several."""
    found = {value for path in paths if path for value in settings.values_at(root, path)} - {""}
    return found.pop() if len(found) == 1 else ""


def of_plain_guest(domain: Domain) -> Fields:
    """For its row of vms. The domain's name only stands in for the one that its owner knows it by."""
    if domain.manager != "none":
        return {}
    uuids = [uuid for uuid in dict.fromkeys(_uuids(domain)) if uuid != domain.uuid]
    unseen = {*domain.fields.get("unseen", "").split(), *{"name"} - domain.from_site.keys()}
    return domain.from_site | {"unseen": " ".join(sorted(unseen)), "other_uuids": " ".join(uuids[:_MOST_UUIDS])}


def add_unnamed_disks(reading: Reading, domain: Domain) -> list[str]:
    """A plain guest's own disks that may be volumes, as attachments of made-up ones. Returns their paths, quoted."""
    paths = []
    for disk in disks.unmatched(domain.disks, is_novas=False) if domain.manager == "none" else ():
        if path := _lasting_path(disk):
            ids = {"volume": f"{domain.vm}-{disk.device}", "vm": domain.vm, MADE_UP: "volume"}
            about = {"device": disk.device, "bus": disk.bus, "protocol": disk.protocol, "source": path}
            reading.add("attachments", ids | about | {"backend_id": path} | disk.access)
            paths.append(quote(path))
    return paths


def of_serial(domain: Domain, disk: disks.Disk) -> Fields:
    """For an attachment. Only nova's serials are sure to be volumes' ids, so the backup may know better by the path."""
    is_guess = domain.manager == "none" and disk.is_known_only_by_serial
    return {MADE_UP: "volume", "source": path} if is_guess and (path := _lasting_path(disk)) else {}


def _lasting_path(disk: disks.Disk) -> str:
    path = disk.path or disk.source
    is_by_order = os.path.dirname(path) == "/dev"  # Such as /dev/sdb, which may be another disk after a boot.
    return path if disk.device and disk.protocol != disks.UNREAD and not is_by_order else ""


def _uuids(domain: Domain) -> Iterator[str]:
    """Wherever a control plane may have left its own id for the VM."""
    parts = [] if domain.xml is None else [part for part in domain.xml if part.tag in _DESCRIBING]
    for element in (each for part in parts for each in part.iter() if asked.NAMESPACE not in each.tag):
        yield from re.findall(UUID, " ".join([element.text or "", *element.attrib.values()]).lower())


def mark(reading: Reading, domain: Domain, cards: Mapping[str, str]) -> None:
    """Say in each of a guest's rows which ids are made up. `cards` are such ports, each with its `card_id`."""
    made_up = {"vm": {domain.vm} if domain.manager == "none" else (), "port": cards}
    if not any(made_up.values()):
        return
    for table in ID_COLUMNS.keys() & reading.tables.keys():
        for at, row in enumerate(reading.tables[table]):
            fields = row_fields(table, row)
            columns = {column for column in ID_COLUMNS[table] if fields[column] in made_up.get(column, ())}
            if "port" in columns and cards[fields["port"]] != fields["port"]:
                fields[CARD] = cards[fields["port"]]
            if table == "ips" and (domain.manager == "none" or "witness" in fields):
                columns.add("subnet")
            columns.update(fields.get(MADE_UP, "").split())
            reading.tables[table][at] = make_row(table, fields | {MADE_UP: " ".join(sorted(columns))})
