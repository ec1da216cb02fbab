"""Where each port is bound. A binding comes from the port's own, or from what its host's agent told neutron."""

import json
from collections import defaultdict
from functools import cached_property

import msgspec
from msgspec.structs import replace

from rollcall.backup.openstack import schema
from rollcall.openstack.repair import understood
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.networks import Networks
from rollcall.openstack.repair.work import MARK, Work

UNBOUND = schema.Binding("", "", "unbound", "normal", "", "", "ACTIVE")
_OF_SWITCH = ("datapath_type", "bridge_name", "ovs_create_tap")
_OBJECTS = msgspec.json.Decoder(dict[str, object])
DRIVERS = ("openvswitch", "ovn")


class SwitchAgent(msgspec.Struct, frozen=True):
    """What neutron's Open vSwitch driver reads of an agent's configuration to bind a port."""

    ovs_hybrid_plug: bool = False
    datapath_type: str = "system"
    integration_bridge: str = "br-int"


class Bindings:
    def __init__(self, work: Work, networks: Networks) -> None:
        self.networks, self.sql, self._evidence = networks, networks.sql, work.evidence
        database = work.databases.one("neutron")
        self._rows: dict[str, list[schema.Binding]] = defaultdict(list)
        self._active: dict[str, schema.Binding] = {}
        for binding in database.rows(schema.Binding):
            self._rows[binding.port_id].append(binding)
            if binding.status == "ACTIVE":
                self._active.setdefault(binding.port_id, binding)
        self._agents = {
            agent.host: msgspec.json.decode(agent.configurations or "{}", type=SwitchAgent)
            for agent in database.rows(schema.Agent)
            if agent.agent_type == "Open vSwitch agent" and MARK not in agent.configurations  # Or it has yet to report.
        }
        used = set(database.column(schema.BindingLevel, "driver")) | ({"openvswitch"} if self._agents else set())
        self._drivers = sorted(used.intersection(DRIVERS))

    @cached_property
    def _of_switch(self) -> dict[str, dict[str, object]]:
        """By host, what the dump's bindings say of its switch. A newer host is taken to be like the others."""
        bound = (each for rows in self._rows.values() for each in rows if each.vif_type == "ovs")
        plain = {each.host: each.vif_details for each in bound if understood.TRUNK_BRIDGE not in each.vif_details}
        return {
            host: {key: value for key, value in json.loads(text or "{}").items() if key in _OF_SWITCH}
            for host, text in plain.items()
        }

    def of(self, port: str) -> schema.Binding:
        return self._active.get(port, UNBOUND)

    def is_bound_to(self, port: str, host: str) -> bool:
        return self.of(port).host == host and self.of(port).vif_type not in ("unbound", "binding_failed")

    def obstacles(self, port: str, fact: Fact, host: str) -> list[str]:
        """What keeps us from writing the port's binding on that host."""
        own = self.of(port)
        if self.is_bound_to(port, host):
            return []
        if len(self._drivers) != 1:
            return ["a driver other than Open vSwitch or OVN"]
        if own.vnic_type != "normal" or own.vif_type not in ("ovs", "unbound", "binding_failed"):
            return [f"a {own.vif_type} binding"]
        # A trunk's bridge has the same name on every host, so a port that was in it before needs only its own binding.
        was_in_trunk = own.vif_type == "ovs" and (fact.is_subport or _trunk_bridge(own) == fact["bridge"])
        return [each for each in understood.of_plug(fact) if not (each == "a trunk" and was_in_trunk)]

    def bind(self, row: schema.Port, fact: Fact, host: str) -> schema.Binding:
        """Only for a port that has no obstacles."""
        if fact["network_type"] and self._evidence.is_in_use(fact):
            self._activate(row, fact)
        return self._bind(row, fact, host)

    def bind_service(self, row: schema.Port, fact: Fact, host: str) -> bool:
        """For the port of a router or DHCP server that runs there. Returns whether it could be written."""
        if not self.is_bound_to(row.id, host):
            is_placed = fact["network_type"] or len(self.networks.by_id[row.network_id].segments) == 1
            if self._drivers != ["openvswitch"] or not is_placed:
                return False
            self._bind(row, fact, host)
        self._activate(row, fact)
        return True

    def _activate(self, row: schema.Port, fact: Fact) -> None:
        """l2population builds the other hosts' tunnels from the active ports, before this one's agent says so."""
        if row.status not in ("", "ACTIVE") and fact["cut_off"] != "true" and self._drivers == ["openvswitch"]:
            self.sql.update("ports", {"id": row.id}, {"status": "ACTIVE"})

    def _bind(self, row: schema.Port, fact: Fact, host: str) -> schema.Binding:
        old = self.of(row.id)
        if not old.profile and self.is_bound_to(row.id, host) and len(self._rows[row.id]) == 1:
            return old
        profile = _OBJECTS.decode(old.profile or "{}")
        was_moving = profile.pop("migrating_to", None) is not None or len(self._rows.get(row.id, ())) > 1
        new = replace(old, host=host, profile=json.dumps(profile) if profile else "")
        if self.is_bound_to(row.id, host):
            if was_moving:
                where = {"port_id": row.id, "host": host}
                self.sql.update("ml2_port_bindings", where, {"profile": new.profile})
                for other in (each.host for each in self._rows[row.id] if each.host != host):
                    self._remove({"port_id": row.id, "host": other})
            return new
        new = replace(new, vif_type="ovs", vif_details=json.dumps(self._details(old, fact, host)))
        self.write(row.id, new)
        if segment := self.networks.by_id[row.network_id].segment_of(fact):
            level = {"level": 0, "driver": self._drivers[0], "segment_id": segment.id}
            self.sql.insert("ml2_port_binding_levels", {"port_id": row.id, "host": host, **level})
        return new

    def write(self, port: str, binding: schema.Binding) -> None:
        if port in self._rows:
            self._remove({"port_id": port})
        self.sql.insert("ml2_port_bindings", msgspec.structs.asdict(replace(binding, port_id=port)))

    def _remove(self, where: dict[str, str]) -> None:
        for table in ("ml2_port_bindings", "ml2_port_binding_levels"):
            self.sql.delete(table, where)

    def _details(self, old: schema.Binding, fact: Fact, host: str) -> dict[str, object]:
        details: dict[str, object] = {"connectivity": "l2", "port_filter": True}
        details |= self._of_switch.get(host) or next(iter(self._of_switch.values()), {})
        if self._drivers == ["ovn"]:
            return details
        if agent := self._agents.get(host):
            details |= {"ovs_hybrid_plug": agent.ovs_hybrid_plug, "datapath_type": agent.datapath_type}
        else:  # The host is newer than the dump. nova gives a tap a Linux bridge only for the hybrid firewall.
            details["ovs_hybrid_plug"] = fact["vif"] == "bridge"
        return details | {"bridge_name": _trunk_bridge(old) or (agent or SwitchAgent()).integration_bridge}


def _trunk_bridge(binding: schema.Binding) -> str:
    bridge = str(_OBJECTS.decode(binding.vif_details or "{}").get("bridge_name"))
    return bridge if bridge.startswith(understood.TRUNK_BRIDGE) else ""
