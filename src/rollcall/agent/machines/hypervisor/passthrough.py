"""What a PCI device that a guest has been given could be."""

from pathlib import Path

from rollcall.agent.machines.hypervisor.disks import Disk

DEVICES = Path("/sys/bus/pci/devices")
_STORAGE, _NETWORK = ("0x01", "0x0c04"), ("0x02",)  # By class. The second is Fibre Channel.


def may_be_card(address: str) -> bool:
    return _may_be(address, _NETWORK)


def disks_behind(address: str) -> list[Disk]:
    return [Disk(kind="lun", protocol="pci", source=address)] if _may_be(address, _STORAGE) else []


def _may_be(address: str, classes: tuple[str, ...]) -> bool:
    try:
        return (DEVICES / address / "class").read_text().startswith(classes)
    except OSError:
        return True
