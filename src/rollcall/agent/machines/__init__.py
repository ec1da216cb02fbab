"""Real machines: collectors that only read, and actuators that act once the agent's guards have passed."""

from pathlib import Path

import msgspec

from rollcall.agent.machines import settings
from rollcall.agent.machines.machine import Machine
from rollcall.agent.machines.source import Nothing, Source
from rollcall.common.config import AgentConfig
from rollcall.model.errors import BadInput
from rollcall.model.machine import Actuator, Collector


def open_machine(config: AgentConfig) -> tuple[Collector, Actuator]:
    """Build the machine that the [machine] table describes. Nothing is contacted before the first scan."""
    try:
        described = msgspec.convert(config.machine, settings.Machine)
    except msgspec.ValidationError as error:
        raise BadInput(f"cannot use the [machine] table: {error}", next_step="See docs/machines.md.") from error
    sources = [_open(config.host, source, config.state) for source in described.sources]
    machine = Machine(config.host, described, sources, config.state)
    return machine, machine


def _open(host: str, source: settings.AnySource, state: Path) -> Source:
    match source:
        case settings.Exec():
            from rollcall.agent.machines.script import Script

            return Script(host, source, state)
        case settings.Libvirt():
            return _open_libvirt(host, source, state)
        case settings.Ovs():
            from rollcall.agent.machines.network.service_ports import ServicePorts

            return ServicePorts(host, source)
        case settings.Dnsmasq():
            from rollcall.agent.machines.network.dnsmasq import Dnsmasq

            return Dnsmasq(host, source)
        case settings.Ovn():
            from rollcall.agent.machines.network.ovn import Northbound

            return Northbound(host, source)
        case settings.Lldp():
            from rollcall.agent.machines.network.witnesses import Cables

            return Cables(host, source)
        case settings.Daemons():
            return Nothing(host)
        case settings.Rbd():
            from rollcall.agent.machines.storage.ceph import Pool

            return Pool(host, source)
        case settings.Tgt():
            from rollcall.agent.machines.storage.tgt import Targets

            return Targets(host, source)
        case settings.Folder():
            from rollcall.agent.machines.storage.folders import Folder

            return Folder(host, source, state)


def _open_libvirt(host: str, source: settings.Libvirt, state: Path) -> Source:
    try:
        from rollcall.agent.machines.hypervisor.source import Hypervisor
    except ImportError as error:
        raise BadInput(
            f"the libvirt source needs libvirt-python: {error}",
            next_step='Install libvirt-dev, then run pip install ".[libvirt]" in the Rollcall source folder.',
        ) from error
    return Hypervisor(host, source, state)
