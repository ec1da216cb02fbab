"""What OVN's southbound database says of a few ports, and of the chassis. Both are followed by a monitor."""

import random
import time
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import structlog

from rollcall.agent.machines.network import pairs
from rollcall.agent.machines.network.addresses import own_addresses_in
from rollcall.agent.machines.network.cluster import CurrentSession
from rollcall.agent.machines.network.ovsdb import select
from rollcall.agent.machines.settings import Database
from rollcall.agent.machines.source import Fields
from rollcall.model.machine import Blind
from rollcall.model.northbound import Record, members, plain_row

TIMEOUT_S = 2  # It may have died with the control plane, and must not use up the scan's time.
# A host's first request makes the server walk every port, and the ports grow with the hosts. So n hosts spread their
# first requests over n * n times this, which leaves the server idle half the time. See journal/reading-ovn.md.
_TURN_S = 0.0003
_BLANK: dict[str, Record] = {
    "Port_Binding": {"logical_port": "", "parent_port": [], "type": "", "mac": [], "datapath": "", "external_ids": {}},
    "Chassis": {"name": "", "hostname": ""},
    "Encap": {"ip": "", "chassis_name": ""},
}
_PORT_SECURITY = "port_security"  # Older schemas lack it, and a monitor that names an unknown column is refused whole.

log = structlog.get_logger()


@dataclass
class Binding:
    """OVN's word on a port."""

    network: str
    addresses: list[str]
    mac: str = ""
    parent: str = ""  # Of a trunk's subport.
    about: Fields = field(default_factory=dict)  # Goes into the port's row.
    allowed: set[pairs.Pair] = field(default_factory=set)  # Its own addresses are among them.
    is_open: bool = False  # Its port security is seen to admit any address.


def network_id(switch_name: str) -> str:
    return switch_name.removeprefix("neutron-")


def blank_row(schema: Any, table: str) -> Record:
    """The columns that are followed, with their defaults."""
    return _BLANK[table] | ({_PORT_SECURITY: []} if _PORT_SECURITY in schema["tables"][table]["columns"] else {})


class Southbound:
    """Follows one table. While the server is out of reach, `trouble` says why and the last answer stands."""

    def __init__(self, server: Database, table: str) -> None:
        self.trouble = ""
        self._server, self._table = server, table
        self._session: CurrentSession | None = None
        self._blank: Record = {}
        self._where: list[Any] = []
        self._rows: dict[str, Record] = {}
        self._networks: dict[str, str] = {}  # By datapath.
        self._answer: list[Record] = []
        self._ports: set[str] = set()
        self._hosts = 0
        self._turn_at: float | None = None

    def all_rows(self) -> list[Record]:
        """Returns the whole table."""
        return self._follow([True])

    def bindings(self, ports: set[str], hosts: int) -> dict[str, Binding]:
        """Of these ports and their subports, at least. `hosts` is how many others may be asking."""
        self._hosts = hosts
        if not ports <= self._ports:  # A change costs the server a walk of the table, so none is made to drop a port.
            self._ports = ports
        where = [[column, "==", port] for port in sorted(self._ports) for column in ("logical_port", "parent_port")]
        rows = self._follow([["type", "==", "localnet"], *where])
        physical = {row["datapath"] for row in rows if row["type"] == "localnet"}
        return {
            row["logical_port"]: as_binding(row, network, row["datapath"] in physical)
            for row in rows
            if row["type"] != "localnet" and (network := self._networks.get(row["datapath"]))
        }

    def _follow(self, where: list[Any]) -> list[Record]:
        try:
            self._catch_up(where, time.monotonic() + TIMEOUT_S)
        except Blind as error:
            if not self.trouble:
                log.warning("cannot read the southbound database", error=str(error))
            self.trouble = self.trouble or str(error)
        else:
            self.trouble, self._answer = "", list(self._rows.values())
        return self._answer

    def _catch_up(self, where: list[Any], deadline: float) -> None:
        if self._session is None or not self._session.is_open:
            self._await_turn()
            self._session = CurrentSession(self._server, "OVN_Southbound", TIMEOUT_S, self._update)
            self._rows, self._where = {}, [False]
            self._session.ask("get_schema", [self._session.schema], partial(self._monitor, self._session))
        if where != self._where:
            self._session.wait(deadline)
            self._session.ask("monitor_cond_change", ["rollcall", "rollcall", {self._table: [{"where": where}]}])
            self._where = where
        self._session.catch_up(deadline)
        while unknown := {row["datapath"] for row in self._rows.values() if "datapath" in row} - self._networks.keys():
            queries = [select("Datapath_Binding", "external_ids", _uuid=["uuid", datapath]) for datapath in unknown]
            self._session.select(queries, self._name_networks)
            self._session.wait(deadline)

    def _monitor(self, session: CurrentSession, schema: Any) -> None:
        self._blank = blank_row(schema, self._table)
        # With its initial rows, the server would first copy the whole table, whatever the condition.
        request = {"columns": list(self._blank), "where": self._where, "select": {"initial": False}}
        session.ask("monitor_cond", [session.schema, "rollcall", {self._table: request}])

    def _await_turn(self) -> None:
        if (span_s := self._hosts**2 * _TURN_S) > 1:
            self._turn_at = self._turn_at or time.monotonic() + random.uniform(0, span_s)
            if time.monotonic() < self._turn_at:
                raise Blind(f"{self._hosts:,} hosts take turns to read it, over {span_s:,.0f} s; set `ovs.relay`")
        self._turn_at = None

    def _name_networks(self, datapaths: list[Record]) -> None:
        self._networks |= {each["_uuid"]: network_id(each["external_ids"].get("name", "")) for each in datapaths}

    def _update(self, tables: Any) -> None:
        for uuid, change in tables.get(self._table, {}).items():
            if "insert" in change:
                self._rows[uuid] = self._blank | plain_row(change["insert"])
            elif "modify" in change:
                self._rows[uuid] = modified(self._rows[uuid], plain_row(change["modify"]))
            else:
                self._rows.pop(uuid, None)


class Chassis:
    """Follows the chassis, and the addresses at which their tunnels end."""

    def __init__(self, server: Database) -> None:
        self._chassis, self._ends = Southbound(server, "Chassis"), Southbound(server, "Encap")
        self._last_ends: list[Record] = []

    def read(self) -> dict[str, set[str]]:
        """Returns those addresses, by the host's name."""
        hosts = {row["name"]: row["hostname"] or row["name"] for row in self._chassis.all_rows()}
        if not self._chassis.trouble:  # One wait for a dead server is enough.
            self._last_ends = self._ends.all_rows()
        found: dict[str, set[str]] = {host: set() for host in hosts.values()}
        for row in (each for each in self._last_ends if each["chassis_name"] in hosts):
            found[hosts[row["chassis_name"]]].add(row["ip"])
        return found


def modified(row: Record, difference: Record) -> Record:
    """A difference gives the members of a set or map that came or went, and the new value of any other column."""
    row = dict(row)
    for column, value in difference.items():
        if column in ("mac", _PORT_SECURITY):
            value = sorted(set(members(row[column])) ^ set(members(value)))
        elif isinstance(value, dict):
            value = {
                key: new
                for key, new in (row[column] | value).items()
                if (key, value.get(key)) not in row[column].items()
            }
        row[column] = value
    return row


def as_binding(row: Record, network: str, is_physical: bool) -> Binding:
    # A pair's MAC is an entry too, but one with no address.
    words = " ".join(sorted(members(row["mac"]), key=lambda entry: " " not in entry)).split()
    groups = row["external_ids"].get("neutron:security_group_ids")
    about = {
        "security_groups": "" if groups is None else groups or "none",
        "network_type": "" if is_physical else "geneve",
    }
    if security := members(row.get(_PORT_SECURITY, [])):
        about["exact_pairs"] = "true"
    elif "unknown" in words:  # Neutron writes this only for a port without port security.
        about["firewall"] = "off"
    mac = next((word.lower() for word in words if len(word) == 17 and word.count(":") == 5), "")
    return Binding(
        network,
        list(own_addresses_in(words)),
        mac,
        "".join(members(row["parent_port"])),
        about,
        pairs.in_port_security(security),
        _PORT_SECURITY in row and not (security and all(entry.replace(",", " ").split()[1:] for entry in security)),
    )
