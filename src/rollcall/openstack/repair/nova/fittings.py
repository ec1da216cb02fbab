"""The image properties that give a domain its keyboard, HPET, serial ports, video memory and emulated architecture."""

from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.properties import is_on

_BUS, _HPET, _SERIALS = "image_hw_input_bus", "image_hw_time_hpet", "image_hw_serial_port_count"
_VRAM, _EMULATED = "image_hw_video_ram", "image_hw_emulation_architecture"


def properties_for(vm: Fact, specs: dict[str, str], recorded: dict[str, str]) -> dict[str, str]:
    """Those to change, so that nova builds the same again. An empty value removes one.

    A host without KVM shows no HPET, and one without serial consoles no serial ports, whatever the record says.
    """
    seen, changes = _seen(vm), {}
    # nova records `usb` after a VM's first start, and adds the keyboard only at the next.
    if "keyboard" in seen or recorded.get(_BUS) == "virtio":
        changes[_BUS] = seen.get("keyboard", "")
    if "hpet" in seen and is_on(seen["hpet"]) != is_on(recorded.get(_HPET, "")):
        changes[_HPET] = str(is_on(seen["hpet"]))
    if "serials" in seen and seen["serials"] != (recorded.get(_SERIALS) or specs.get("hw:serial_port_count", "1")):
        changes[_SERIALS] = seen["serials"]
    if "vram" in seen and seen["vram"] != recorded.get(_VRAM):
        changes[_VRAM] = seen["vram"] if _has_own_vram(vm) and not unwritable(vm, specs) else ""
    if seen.get("emulates", "") != recorded.get("image_hw_architecture", recorded.get("image_architecture")):
        changes[_EMULATED] = seen.get("emulates", "")
    return {key: value for key, value in changes.items() if value != recorded.get(key, "")}


def unwritable(vm: Fact, specs: dict[str, str]) -> str:
    """nova refuses to start a VM that asks for more video memory than its flavor allows."""
    allowed = specs.get("hw_video:ram_max_mb", "").strip()
    is_over = _has_own_vram(vm) and int(_seen(vm)["vram"]) > (int(allowed) if allowed.isdecimal() else 0)
    return "video memory that its flavor is not known to allow" * is_over


def _has_own_vram(vm: Fact) -> bool:
    return _seen(vm).get("vram") not in (None, "64" if vm["video_model"] == "qxl" else "16")


def _seen(vm: Fact) -> dict[str, str]:
    return dict(word.partition("=")[::2] for word in vm["fittings"].split())
