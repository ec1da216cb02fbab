"""OVN's northbound database: every port's addresses, bound or not, and floating addresses."""

import os
import time
from collections.abc import Hashable
from dataclasses import dataclass
from functools import partial
from itertools import chain

from rollcall.agent.machines import containers, settings
from rollcall.agent.machines.network import witnesses
from rollcall.agent.machines.network.addresses import add_subnets, add_witnessed
from rollcall.agent.machines.network.northbound import OURS, Mirror
from rollcall.agent.machines.network.ovsdb import Operation, Ovsdb, Rejected, select
from rollcall.agent.machines.network.relay import Relay
from rollcall.agent.machines.network.southbound import Chassis, network_id
from rollcall.agent.machines.source import Fields, Reading, Source, fields_of
from rollcall.model.ids import as_uuid, mac_for, subnet_id
from rollcall.model.machine import NORTHBOUND, ActionFailed, Blind, StillReading
from rollcall.model.northbound import Record, members
from rollcall.model.signed import Action
from rollcall.model.tables import ANY_SUBNET, Tables

_LOCAL_SOUTHBOUND = "/run/ovn/ovnsb_db.sock"
_LOCAL = settings.Database(database=f"unix:{_LOCAL_SOUTHBOUND}")
_SHARE_OF_TIME = 0.5  # Of a scan's limit. What is not done by then is left for the next scan.


@dataclass
class _Described:
    """One switch's rows, which stand until something that they were made from changes."""

    reading: Reading
    made_from: set[Hashable]
    chassis: set[str]
    held: set[str]


class Northbound(Source):
    def __init__(self, host: str, described: settings.Ovn) -> None:
        self._host = host
        self._described = described
        self.actions = ("bind", "unbind") if described.is_registrar(host) else ()
        self._leader = Ovsdb(described.northbound, "OVN_Northbound", described.timeout_s)
        self._mirror: Mirror | None = None
        self._southbound = described.southbound and Chassis(described.southbound)
        self._relay: Relay | None = None
        self._switches: dict[str, _Described] = {}
        self._whole: Reading | None = None
        self._subnets: set[str] = set()

    def read(self) -> Reading:
        if self._described.relay and not self._relay:
            self._relay = Relay(self._described.relay, self._described.southbound or _LOCAL)
        if self._relay:
            self._relay.keep_running()
        deadline = time.monotonic() + self._described.timeout_s * _SHARE_OF_TIME
        mirror = self._current(deadline)
        self._forget_what_changed(mirror)
        if self._whole is None:
            self._whole = self._describe(mirror, deadline)
        self._subnets = self._whole.subnets
        if self._southbound is None and os.path.exists(containers.find(_LOCAL_SOUTHBOUND, "ovsdb-server")):
            self._southbound = Chassis(_LOCAL)
        chassis = self._southbound.read() if self._southbound else {}
        only_requested = [link for link in self._whole.tables.get("links", ()) if link[1] not in chassis]
        reading = Reading(self._host, self._whole.tables | {"links": only_requested})
        witnesses.add_chassis(reading, chassis)
        witnesses.add_surroundings(reading, (), (), self._described.timeout_s)
        reading.say("aliases", witnesses.OVN)
        if mirror.digest:
            reading.say(NORTHBOUND, mirror.digest)
        return reading

    def _current(self, deadline: float) -> Mirror:
        if self._mirror is None or not self._mirror.session.is_open:
            self._mirror, self._switches, self._whole = None, {}, None
            self._mirror = Mirror(self._described.northbound, self._described.timeout_s)
        self._mirror.catch_up(deadline, partial(self._describe_early, self._mirror))
        return self._mirror

    def _forget_what_changed(self, mirror: Mirror) -> None:
        if changed := mirror.changed:
            mirror.changed, self._whole = set(), None
            self._switches = {uuid: each for uuid, each in self._switches.items() if each.made_from.isdisjoint(changed)}

    def _describe_early(self, mirror: Mirror, switches: list[str]) -> None:
        self._forget_what_changed(mirror)
        for uuid in switches:
            self._switches[uuid] = self._describe_switch(mirror, mirror.tables["Logical_Switch"][uuid])

    def _describe(self, mirror: Mirror, deadline: float) -> Reading:
        switches = mirror.tables["Logical_Switch"]
        for done, uuid in enumerate(switches.keys() - self._switches.keys()):
            if done and time.monotonic() > deadline:
                raise StillReading(f"still reading OVN's switches, at {len(self._switches):,} of {len(switches):,}")
            self._switches[uuid] = self._describe_switch(mirror, switches[uuid])
        whole, chassis, unplaced = Reading(self._host), set(), mirror.translated()
        for each in self._switches.values():
            whole.subnets |= each.reading.subnets
            chassis |= each.chassis
            for rule in unplaced.keys() & each.made_from:  # On any other switch, the same number is another address.
                unplaced[rule] = unplaced[rule] - each.held
            for table, rows in each.reading.tables.items():
                whole.tables.setdefault(table, []).extend(rows)
        for ip in sorted(set[str]().union(*unplaced.values())):
            whole.hold(ANY_SUBNET, ip, role="floating")
        witnesses.add_links(whole, "chassis", chassis)
        return whole

    def _describe_switch(self, mirror: Mirror, switch: Record) -> _Described:
        reading, mirror.consulted = Reading(self._host), {switch["_uuid"]}
        network = network_id(switch["name"] or switch["_uuid"])
        ranges = set(mirror.ranges(switch))
        alike = list(mirror.addresses(switch))
        held = set(chain.from_iterable(ips for ips, _ in alike))
        kept = set(mirror.kept_back(switch, ranges)) - held
        add_subnets(reading, self._described, network, ranges, switch["external_ids"].get("neutron:mtu", ""), kept)
        bare_gateways = {each.gateway for each in ranges if each.gateway} - held
        for ips, about in (*alike, (list(bare_gateways), {"role": "gateway"})):
            for own in filter(None, ([ip for ip in ips if ":" not in ip], [ip for ip in ips if ":" in ip])):
                add_witnessed(reading, self._described, subnet_id(network, own[0]), own[0], **about)
                subnet, _, port, host, shared, rest = reading.tables["ips"][-1]
                # A port's rows differ only in the address, which is canonical.
                reading.tables["ips"] += [(subnet, ip, port, host, shared, rest) for ip in own[1:]]
        wanted = (port["options"].get("requested-chassis", "").split(",") for port in mirror.ports(switch))
        chassis = {name for names in wanted for name in names}
        described = _Described(reading, mirror.consulted, chassis, held | bare_gateways)
        mirror.consulted = set()
        return described

    def offers(self, action: Action, rows: Tables) -> bool:
        subnets = [subnet for subnet, *_ in rows.get("ips", ())]
        return action in self.actions and len(subnets) == 1 and subnets[0] in self._subnets

    def act(self, action: Action, rows: Tables) -> None:
        (wanted,) = fields_of(rows, "ips")
        try:
            mirror, switch = self._as_the_leader_has_it(wanted)
        except Blind as error:
            raise ActionFailed(str(error)) from error
        change = _bind(mirror, switch, wanted) if action == "bind" else _unbind(mirror, switch, wanted)
        try:
            self._leader.transact(_unchanged(switch), *change)
        except Rejected as error:
            raise ActionFailed(f"OVN refused, or the switch changed meanwhile: {error}") from error
        self._as_the_leader_has_it(wanted)

    def _as_the_leader_has_it(self, address: Fields) -> tuple[Mirror, Record]:
        """The address's switch, with its version. The monitor may be on a follower, which is a moment behind."""
        deadline = time.monotonic() + self._described.timeout_s
        switches = self._current(deadline).tables["Logical_Switch"].items()
        named = {subnet_id(network_id(each["name"] or uuid), address["ip"]): uuid for uuid, each in switches}
        while (uuid := named.get(address["subnet"])) and time.monotonic() < deadline:
            (found,) = self._leader.query(select("Logical_Switch", "_version", "ports", _uuid=["uuid", uuid]))
            mirror = self._current(deadline)
            if not found or not (switch := mirror.tables["Logical_Switch"].get(uuid)):
                break
            if set(members(switch["ports"])) == set(members(found[0]["ports"])):
                return mirror, switch | found[0]
        raise Blind(f"OVN has no switch for {address['subnet']}, or it keeps changing")


def _unchanged(switch: Record) -> Operation:
    """Fails the transaction if a port was added since we looked, which might have taken the address."""
    where = [["_uuid", "==", ["uuid", switch["_uuid"]]]]
    same = {"columns": ["_version"], "until": "==", "rows": [{"_version": ["uuid", switch["_version"]]}]}
    return {"op": "wait", "table": "Logical_Switch", "timeout": 0, "where": where} | same


def _change_ports(switch: Record, how: str, port: list[str]) -> Operation:
    where = [["_uuid", "==", ["uuid", switch["_uuid"]]]]
    return {"op": "mutate", "table": "Logical_Switch", "where": where, "mutations": [["ports", how, port]]}


def _bind(mirror: Mirror, switch: Record, wanted: Fields) -> list[Operation]:
    ip, port = wanted["ip"], wanted["port"]
    holders = {about.get("port") for held, about in mirror.addresses(switch) if ip in held}
    if holders == {port}:
        return []
    if holders or any(each.gateway == ip for each in mirror.ranges(switch)):
        raise ActionFailed(f"{ip} is taken")
    # Named and addressed as the hypervisor will plug it in.
    row = {
        "name": as_uuid(port or f"{wanted['subnet']} {ip}"),
        "addresses": f"{mac_for(port)} {ip}",
        "external_ids": ["map", [[OURS, port]]],
    }
    insert = {"op": "insert", "table": "Logical_Switch_Port", "uuid-name": "new", "row": row}
    return [insert, _change_ports(switch, "insert", ["named-uuid", "new"])]


def _unbind(mirror: Mirror, switch: Record, wanted: Fields) -> list[Operation]:
    for port in mirror.ports(switch):
        is_ours = port["external_ids"].get(OURS) == wanted["port"]
        if is_ours and wanted["ip"] in " ".join(members(port["addresses"])).split():
            if others := sorted(mirror.own_addresses(port).keys() - {wanted["ip"]}):
                raise ActionFailed(f"its logical port also has {others[0]}; take {wanted['ip']} off that port in OVN")
            return [_change_ports(switch, "delete", ["uuid", port["_uuid"]])]
    raise ActionFailed(f"{wanted['ip']} is not Rollcall's binding; delete its port in the system that made it")
