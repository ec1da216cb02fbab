"""Which attributes say what a guest is built of, so that a reboot must leave them as they were."""

import re
from collections.abc import Mapping

import msgspec

_ATTRIBUTES = {
    "vms": (
        "firmware",
        "machine_type",
        "cpu_topology",
        "scsi_model",
        "video_model",
        "guest_agent",
        "disks",
        "features",
    ),
    "ports": ("model", "vif"),
    "attachments": ("protocol", "source", "device", "bus", "readonly", "shareable", "encryption"),
}
_NUMBERED_BY_THE_KERNEL = re.compile(r"/dev/(sd[a-z]+|(dm-|rbd|nbd)\d+|nvme\d+n\d+)")  # Anew at each login.
_VERSION = re.compile(r"-(rhel)?\d.*|-[a-z]+$")  # Of a machine type, which is the newest that the host's QEMU has.


class _Disk(msgspec.Struct, frozen=True):
    device: str = ""
    bus: str = ""
    source: str = ""
    volume: str = ""


def rebuilt(table: str, old: Mapping[str, str], new: Mapping[str, str]) -> list[str]:
    """Returns those of them in which these fields of two rows differ."""
    unlike = (name for name in _ATTRIBUTES.get(table, ()) if old.get(name) != new.get(name))
    found = {name for name in unlike if _kept(name, old.get(name, "")) != _kept(name, new.get(name, ""))}
    if "stopped" in (old.get("power"), new.get("power")):  # A suspended VM has given up its host's devices.
        found.discard("features")
    if not (old.get("scsi_model") and new.get("scsi_model")):  # libvirt adds a controller for a hot-plugged disk.
        found.discard("scsi_model")
    return sorted(found)


def _kept(name: str, value: str) -> object:
    """Returns as much of the value as a start keeps."""
    if name == "source":
        return _NUMBERED_BY_THE_KERNEL.sub("/dev", value)
    if name == "machine_type":
        return _VERSION.sub("", value)
    if name == "disks":
        try:  # A volume has a row of its own.
            return {each for each in msgspec.json.decode(value or "[]", type=list[_Disk]) if not each.volume}
        except msgspec.DecodeError:
            return value
    return value
