"""Gathers what the machine knows of its guests' networks: the switch and OVN's bindings."""

import os

from rollcall.agent.machines import processes, settings
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.agent.machines.hypervisor.rows import Surroundings, plug_of, port_of
from rollcall.agent.machines.network.ovs import Switch, SwitchView
from rollcall.agent.machines.network.relay import Relayed
from rollcall.agent.machines.network.southbound import Southbound


class Surveyor:
    def __init__(self, described: settings.Libvirt) -> None:
        ovs = described.ovs or settings.Switch()
        self._switch = Switch(ovs.database, described.timeout_s)
        self._has_switch = described.ovs is not None
        direct = ovs.southbound and Southbound(ovs.southbound, "Port_Binding")
        self._southbound = Relayed(ovs.relay) if ovs.relay else direct

    def switch(self) -> SwitchView:
        """Once there is a sign of Open vSwitch, not reaching it is a failure: it may know of further addresses."""
        self._has_switch = (
            self._has_switch
            or os.path.exists(self._switch.socket)
            or bool(processes.find(lambda process: process.program.startswith("ovs-vswitchd")))
        )
        return self._switch.read() if self._has_switch else SwitchView()

    def forget_rules(self) -> None:
        self._switch.forget_rules()

    def survey(self, domains: list[Domain]) -> Surroundings:
        switch = self.switch()
        self._switch.read_allowed(switch)
        around = Surroundings(switch)
        # Without OVN's bindings, addresses come from the metadata and are held in every subnet.
        if self._southbound:
            ports = {port_of(domain, nic, plug_of(domain, nic, switch)) for domain in domains for nic in domain.nics}
            around.bindings = self._southbound.bindings(ports, len(switch.tunnels))
            if ports and isinstance(self._southbound, Relayed):
                self._southbound.await_first_answer()
            if trouble := self._southbound.trouble:
                around.hidden_ports = f"Only OVN's southbound database shows a trunk's subports: {trouble}."
        elif switch.under_ovn:
            around.hidden_ports = (
                "Only OVN's southbound database shows a trunk's subports: set `ovs.relay` to "
                '{ database = "ssl:HOST:6648", private_key = "FILE", certificate = "FILE", ca_cert = "FILE" }, '
                "where HOST is the one whose `ovn` source has `relay`."
            )
        return around
