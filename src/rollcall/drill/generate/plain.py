"""Rewrites an estate so that its hypervisors report as plain libvirt does.

A guest goes by its domain's UUID, which the backup has in a column of its own. It has no owner, and only its domain's
name. Its cards have made-up ids. Most have no filter, so their host cannot see their addresses.
"""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.drill.generate import text
from rollcall.drill.generate.planted import Planted
from rollcall.drill.generate.stage import Event, Stage
from rollcall.drill.generate.tables import Row
from rollcall.drill.generate.text import Mask


def _mask(flags: pa.Array) -> Mask:
    return np.asarray(flags.fill_null(False).to_numpy(zero_copy_only=False))


def _with(table: pa.Table, **columns: pa.Array) -> pa.Table:
    return pa.table({name: table[name] for name in table.column_names} | columns)


def _where(chosen: Mask, value: str) -> pa.Array:
    return text.choose(["", value], chosen)


class PlainLibvirt:
    def __init__(self, stage: Stage, planted: Planted) -> None:
        cloud, tables = stage.cloud, stage.tables
        self._hypervisors = pa.array(tables.host_names[: cloud.size.hypervisors])
        self._old_vms = tables.ids("vm", np.flatnonzero(cloud.vm_in_backup))
        later = [row for event in stage.events for row in event.get("add", {}).get("ports", ())]
        ports = tables.ports(np.arange(len(cloud.port_vm)))
        ports = pa.concat_tables([ports, pa.Table.from_pylist(later, ports.schema)]).combine_chunks()
        self._ports = ports["port"].chunk(0)
        self._cards = text.join(self._domains(ports["vm"].chunk(0)), "-", pc.replace_substring(ports["mac"], ":", ""))
        self._is_old = np.append(cloud.vm_in_backup[cloud.port_vm], np.zeros(len(later), bool))
        # What is planted must show. An address that is newer than the backup would be nobody's to know.
        shown = [row["port"] for row in planted.live["ips"]] + [conflict["keep"] for conflict in planted.conflicts]
        self._is_unfiltered = self._is_old & (np.arange(len(ports)) % 3 > 0)
        self._is_unfiltered &= ~_mask(pc.is_in(self._ports, pa.array(shown)))
        open_to_any = ports.filter(self._is_unfiltered).group_by("host").aggregate([("network", "distinct")])
        self._unfiltered = {row["host"]: " ".join(sorted(row["network_distinct"])) for row in open_to_any.to_pylist()}

    def _domains(self, vms: pa.Array) -> pa.Array:
        return pc.if_else(pc.is_in(vms, self._old_vms), pc.utf8_replace_slice(vms, 0, 4, "d0d0"), vms)

    def _of_ports(self, ports: pa.Array) -> tuple[pa.Array, Mask, Mask]:
        """Each one's made-up id, whether the backup has it, and whether it is unfiltered. A router's keeps its id."""
        places = pc.index_in(ports, self._ports)
        known, at = _mask(places.is_valid()), places.fill_null(0).to_numpy()
        cards = pc.coalesce(self._cards.take(places), ports)
        return cards, known & self._is_old[at], known & self._is_unfiltered[at]

    def backup(self, name: str, table: pa.Table) -> pa.Table:
        return _with(table, uuid=self._domains(table["vm"])) if name == "vms" else table

    def live(self, name: str, table: pa.Table) -> pa.Table:
        table, shown = self._rewritten(name, table)
        return table.filter(shown)

    def _rewritten(self, name: str, table: pa.Table) -> tuple[pa.Table, Mask]:
        """With the rows that are reported at all."""
        shown = np.ones(len(table), bool)
        if name not in ("hosts", "vms", "ports", "ips", "attachments"):
            return table, shown
        is_plain = _mask(pc.is_in(table["host"], self._hypervisors).combine_chunks())
        if name == "hosts":
            networks = pa.array([self._unfiltered.get(host, "") for host in table["host"].to_pylist()], pa.string())
            return _with(table, cannot=_where(is_plain, "unassign"), unfiltered=networks), shown
        if name == "ips":
            cards, is_old, is_unfiltered = self._of_ports(table["port"])
            ports = pc.if_else(is_old & ~is_plain, table["port"], cards)  # A registrar has the old controller's ids.
            return _with(table, port=ports, made_up=_where(is_plain, "port")), ~(is_plain & is_unfiltered)
        table = _with(table, vm=self._domains(table["vm"]), made_up=_where(is_plain, "vm"))
        if name == "vms":
            names, nobody = pc.replace_substring(table["name"], "vm-", "i-"), _where(is_plain, "")
            return _with(table, name=names, project=nobody, unseen=_where(is_plain, "name")), shown
        if name == "ports":
            cards, _, is_unfiltered = self._of_ports(table["port"])
            marks = {"made_up": _where(is_plain, "port vm"), "unseen": _where(is_plain, "ips")}
            return _with(table, port=cards, addresses=_where(is_unfiltered, "unknown"), **marks), shown
        return table, shown

    def events(self, events: list[Event]) -> list[Event]:
        """Changes are rewritten as the tables are. Clients go by the backup's ids, where it has any."""
        lists: dict[str, list[list[Row]]] = defaultdict(list)
        events = [dict(event) for event in events]
        for event in events:
            for verb in event.keys() & {"remove", "add"}:
                event[verb] = {name: list(rows) for name, rows in event[verb].items()}
                for name, rows in event[verb].items():
                    lists[name].append(rows)
        for name, each in lists.items():
            table, shown = self._rewritten(name, pa.Table.from_pylist([row for rows in each for row in rows]))
            rewritten = zip(table.to_pylist(), shown.tolist(), strict=True)
            for rows in each:
                found = [next(rewritten) for _ in rows]
                rows[:] = [row for row, is_shown in found if is_shown]
        reads = [event for event in events if "port" in event.get("read", ())]
        for event, port in zip(reads, self.known_as([event["read"]["port"] for event in reads]), strict=True):
            event["read"] = {"port": port}
        return [event for event in events if "host" not in event or _changes_anything(event)]

    def known_as(self, ports: list[str]) -> list[str]:
        """The ids that the store has for these ports."""
        cards, is_old, _ = self._of_ports(ids := pa.array(ports, pa.string()))
        return list(pc.if_else(is_old, ids, cards).to_pylist())


def _changes_anything(event: Event) -> bool:
    return any(rows for verb in ("remove", "add") for rows in event.get(verb, {}).values())
