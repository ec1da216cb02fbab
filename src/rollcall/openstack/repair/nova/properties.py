"""The properties of a VM's former image. A rebuild removes them all, but the dump still has them.

nova builds the domain from them at a hard reboot. No rebuild may change NUMA or pinning, so those stay true.
"""

import msgspec

from rollcall.openstack.repair.evidence import Fact

_OFF = ("", "0", "f", "false", "n", "no", "off", "disabled")
# What each adds to a domain, as agents name it in `features`.
_SHOWN_AS = {
    "image_hw_qemu_guest_agent": "devices/channel",
    "image_hw_watchdog_action": "devices/watchdog",
    "image_hw_tpm_version": "devices/tpm",
    "image_hw_tpm_model": "devices/tpm",
    "image_hw_viommu_model": "devices/iommu",
    "image_hw_boot_menu": "os/bootmenu",
    "image_os_secure_boot": "os/loader/secure",
    "image_os_command_line": "os/cmdline",
    "image_os_type": "features/hyperv",
    "image_img_hide_hypervisor_id": "features/kvm",
    "image_hw_pmu": "features/pmu",
    "image_hw_mem_encryption": "launchSecurity",
    "image_hw_locked_memory": "memoryBacking",
    "image_hw_vif_multiqueue_enabled": "driver/queues",
}
_SCSI, _QUEUES = "image_hw_scsi_model", "image_hw_vif_multiqueue_enabled"
# These shape the domain too, but it may look the same without them.
_UNREPORTED = (
    *("image_hw_video_model", "image_hw_video_ram", "image_hw_input_bus", "image_hw_serial_port_count"),
    *("image_hw_time_hpet", "image_hw_emulation_architecture"),
    *(f"image_hw_cpu_{limit}{part}" for limit in ("", "max_") for part in ("sockets", "cores", "threads")),
)
# Only an image, or else this extra spec, gives a domain these. A host's settings and libvirt may add any other.
_EXTRA_SPECS = {
    "image_hw_watchdog_action": "watchdog_action",
    "image_hw_boot_menu": "boot_menu",
    "image_img_hide_hypervisor_id": "hide_hypervisor_id",
    _QUEUES: "vif_multiqueue_enabled",
}
PREFIXES = ("image_hw_", "image_os_", "image_img_", "image_architecture")  # Of those that nova acts on.
_BUILT_FROM = (_SCSI, "image_hw_cpu_", "image_hw_sound_")
_GUEST_AGENT = "image_hw_qemu_guest_agent"
_BINDING = (_SCSI, _GUEST_AGENT, "image_hw_tpm_version", "image_hw_mem_encryption", "image_hw_cdrom_bus")
_ON = ("1", "t", "true", "y", "yes", "on", "reset", "poweroff", "pause", "none")  # The last four are a watchdog's.
_USUAL = {"image_hw_video_model": "virtio", "image_hw_input_bus": "usb", "image_os_type": "linux"}


def is_on(value: str) -> bool:
    return value.lower() not in _OFF


def is_described(vm: Fact) -> bool:
    """Since 2025.2, nova puts in a domain the extra specs and the properties from which it built it."""
    return bool(vm["extra_specs"] and vm["image_properties"])


def named(vm: Fact) -> dict[str, str]:
    """Those that its domain names, but for lists: nova writes those in a form that it does not read."""
    listed = msgspec.json.decode(text, type=dict[str, str]) if (text := vm["image_properties"]) else {}
    return {f"image_{key}": value for key, value in listed.items() if value and value[0] not in "[{"}


def as_named(vm: Fact, recorded: dict[str, str]) -> dict[str, str]:
    """The changes that give a record what its domain names. nova spells an owner's `yes` as `True`."""
    wanted = named(vm)
    stale = {key: "" for key in recorded if key not in wanted and (key in _SHOWN_AS or key.startswith(_BUILT_FROM))}
    same = {key for key, old in recorded.items() if wanted.get(key) in (old, str(is_on(old)))}
    return stale | {key: value for key, value in wanted.items() if key not in same}


def adds_something(key: str, value: str) -> bool:
    return (key in _SHOWN_AS or key in _UNREPORTED) and value.lower() not in (*_OFF, _USUAL.get(key))


def disproved(vm: Fact, ports: list[Fact], recorded: dict[str, str], seen: dict[str, str]) -> list[str]:
    """Those whose effect the domain lacks, or cannot have. `seen` are those that it shows."""
    stale = [key for key, value in recorded.items() if value == "ide" and "q35" in vm["machine_type"]]
    features = {word for fact in (vm, *ports) for word in fact["features"].split()}
    stale += [key for key in recorded if key == _SCSI or (key in _SHOWN_AS and _SHOWN_AS[key] not in features)]
    may_show_queues = vm["vcpus"] != "1" and any(port["model"] == "virtio" for port in ports)
    return sorted(key for key in stale if key not in seen and (key != _QUEUES or may_show_queues))


def prove_a_rebuild(lacking: list[str], recorded: dict[str, str]) -> bool:
    """Whether nova would have built one of these or failed. A host or a flavor may have overruled any other."""
    return any(key in _BINDING or recorded[key] == "required" for key in lacking)


def unproven(recorded: dict[str, str]) -> list[str]:
    """Those that the new image may have or lack."""
    return [f"{key.removeprefix('image_')}={recorded[key]}" for key in _UNREPORTED if key in recorded]


def added_to_cards(ports: list[Fact], recorded: dict[str, str]) -> list[str]:
    has_queues = any(_SHOWN_AS[_QUEUES] in port["features"].split() for port in ports)
    return ["cards with several queues"] * (has_queues and _QUEUES not in recorded)


def left_to_flavor(flavor: str) -> list[str]:
    """Those that the extra specs of a record's own flavor, given as JSON, have a say in."""
    return [key for key, spec in _EXTRA_SPECS.items() if spec in flavor]


def differing(vm: Fact, ports: list[Fact], recorded: dict[str, str], of_flavor: list[str], told: str) -> list[str]:
    """Return those that only the domain has, or only the record: it was rebuilt, though it names no other image.

    `told` is an earlier repair's word on what the record lacks. A device that it names is no news.
    """
    features = {word for fact in (vm, *ports) for word in fact["features"].split()}
    keys = [key for key in _EXTRA_SPECS if key not in of_flavor]
    gained = [key for key in (*keys, "image_os_type") if _SHOWN_AS[key] in features]
    gained += [_GUEST_AGENT] * (vm["guest_agent"] == "true")  # Another channel need not be its.
    asked = [key for key in (*keys, _GUEST_AGENT) if key != _QUEUES and recorded.get(key, "").lower() in _ON]
    lost = [key for key in asked if _SHOWN_AS[key] not in features]
    gained = [key for key in gained if key not in recorded and _SHOWN_AS[key] not in told]
    return [key.removeprefix("image_") for key in (*gained, *lost)]
