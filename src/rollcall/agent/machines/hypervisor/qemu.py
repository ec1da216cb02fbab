"""The running QEMU processes, which tell the truth when libvirt does not."""

import contextlib
import re
from dataclasses import dataclass

import psutil

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import overlays
from rollcall.agent.machines.hypervisor.disks import Disk, volumes_in
from rollcall.agent.machines.hypervisor.domain import Domain, Nic

_PROGRAM = re.compile(r"qemu-system-.*|qemu-kvm|qemu|kvm")
_MIGRATION_PORTS = range(49152, 49216)  # libvirt's default.
_DISK_OPTIONS = ("drive", "blockdev", "hda", "hdb", "hdc", "hdd")
_IMAGE = re.compile(r'(?:\b(?:file|filename|image)=|"(?:filename|image)":"|^(?=[^=,{]+$))([^,"]+)')
_MIB = {"k": 1 / 1024, "m": 1, "g": 1024, "t": 1024**2}


@dataclass(frozen=True)
class Guest:
    pid: int
    arguments: list[str]

    def option(self, name: str) -> str:
        pairs = zip(self.arguments, self.arguments[1:], strict=False)
        return next((value for word, value in pairs if word in (f"-{name}", f"--{name}")), "")

    def destination(self) -> str:
        """Where it is migrating to. libvirt does not say, but QEMU holds the connection, unless that is tunnelled."""
        with contextlib.suppress(psutil.Error):
            sockets = psutil.Process(self.pid).net_connections("tcp")
            # Not those that it has accepted, such as a console's, whose far port may be any.
            accepted = {each.laddr.port for each in sockets if each.laddr and not each.raddr}
            for each in sockets:
                if (
                    each.raddr
                    and each.raddr.port in _MIGRATION_PORTS
                    and not (each.laddr and each.laddr.port in accepted)
                ):
                    return each.raddr.ip.removeprefix("::ffff:")
        return ""

    def open_files(self) -> dict[str, bool] | None:
        """None if it has begun to die, which takes its arguments before its files."""
        files = processes.open_files(self.pid)
        return files if processes.arguments_of(self.pid) else None

    @property
    def uuid(self) -> str:
        return self.option("uuid").lower()

    @property
    def is_libvirts(self) -> bool:
        return bool(self.uuid) and any("id=charmonitor" in word for word in self.arguments)


def running() -> list[Guest]:
    guests = [Guest(each.pid, each.arguments) for each in processes.find(lambda p: _PROGRAM.fullmatch(p.program))]
    # libvirt starts QEMU with no machine to ask what it can do.
    return [guest for guest in guests if guest.option("machine").partition(",")[0] != "none"]


def as_domain(guest: Guest, host: str) -> Domain:
    """A guest that someone started without libvirt, as far as its command line tells."""
    line = " ".join(guest.arguments)
    name = guest.option("name").partition(",")[0].removeprefix("guest=")
    cpus = re.match(r"(?:cpus=)?(\d+)", guest.option("smp"))
    memory = re.match(r"(?:size=)?(\d+(?:\.\d+)?)([kmgt]?)", guest.option("m").lower())
    fields = {
        "name": name,
        "manager": "none",
        "launcher": "other",
        "vcpus": cpus[1] if cpus else "1",
        "ram_mb": str(round(float(memory[1]) * _MIB[memory[2] or "m"])) if memory else "128",  # QEMU's defaults.
    }
    macs = re.findall(r"\bmac(?:addr)?=([0-9a-f:]{17})", line.lower())
    taps = re.findall(r"\bifname=([^,\s]+)", line)
    nics = [Nic(mac, taps[0] if len(macs) == len(taps) == 1 else "") for mac in macs]
    disks = [Disk(volume=volume) for volume in sorted(set(volumes_in(line)))]
    for word, value in zip(guest.arguments, guest.arguments[1:], strict=False):
        if word.lstrip("-") in _DISK_OPTIONS and word[0] == "-" and (found := _IMAGE.search(value)):
            is_file = found[1].startswith("/") and not found[1].startswith("/dev/")
            disk = Disk(protocol="file" if is_file else "", source=found[1])
            disks += [] if disk.stored_as else [disk]
    domain = Domain(guest.uuid or f"qemu-{host}-{guest.pid}", "running", fields, nics, disks)
    domain.further_disks += overlays.open_images(guest.open_files() or {}, disks)
    return domain
