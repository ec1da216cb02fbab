"""Names whatever a domain has beyond a plain one, so that a repair never rebuilds a record from half of it.

The lists hold what nova writes for an image without properties and a flavor without extra specs, and what libvirt adds
to that, whatever the host's own settings are: nova applies those again by itself. Each path maps to its known
attributes; `ANY` accepts the whole subtree.
"""

from collections.abc import Iterator, Mapping
from xml.etree.ElementTree import Element

ANY = "*"

DOMAIN = {
    **dict.fromkeys(("name", "uuid", "metadata", "memory", "currentMemory", "resource", "sysinfo", "seclabel"), ANY),
    **dict.fromkeys(("on_poweroff", "on_reboot", "on_crash", "clock"), ANY),
    **dict.fromkeys(("perf", "features/tcg"), ANY),  # From `enabled_perf_events` and `tb_cache_size`.
    "vcpu": "placement cpuset",  # A set for the whole guest is the host's choice, and pins nothing.
    "cputune": "",
    "cputune/shares": "",
    "os": "firmware",
    **dict.fromkeys(("os/type", "os/boot", "os/smbios", "os/nvram"), ANY),
    "os/loader": "readonly type format",
    "os/firmware": ANY,  # What libvirt chose. Secure boot shows on the loader too.
    "features": "",
    **dict.fromkeys(("features/acpi", "features/apic", "features/pae", "features/vmcoreinfo"), ANY),
    "cpu": "mode match check migratable",
    **dict.fromkeys(("cpu/model", "cpu/vendor", "cpu/topology", "cpu/feature"), ANY),
    "devices": "",
    # Disks and cards have lists of their own.
    **{f"devices/{name}": ANY for name in ("disk", "interface", "emulator", "controller", "serial", "console")},
    **{f"devices/{name}": ANY for name in ("input", "graphics", "audio", "video", "memballoon", "rng")},
}
# nova gives every guest one I/O thread since 2026.1, and libvirt lists q35's built-in watchdog since 9.1.
_BUILT_IN = {"iothreads": ("1", {}), "devices/watchdog": ("", {"model": "itco", "action": "reset"})}
_FILE_BACKED = {
    "source": {"type": "file"},
    "access": {"mode": "shared"},
    "allocation": {"mode": "immediate"},
    "discard": {},
}
INTERFACE = {
    **dict.fromkeys(("mac", "source", "target", "model", "mtu", "alias", "address", "virtualport"), ANY),
    "driver": "name rx_queue_size tx_queue_size",
}
DISK = {
    **dict.fromkeys(("target", "serial", "alias", "address", "auth", "backingStore", "shareable"), ANY),
    **dict.fromkeys(("readonly", "encryption", "source/encryption"), ANY),  # These have attributes of their own.
    "driver": "name type cache io discard",
    "source": "file dev name protocol index tls",
    **dict.fromkeys(("source/host", "source/auth", "source/seclabel"), ANY),
}


def beyond(known: Mapping[str, str], element: Element) -> str:
    """The paths of the unknown elements and attributes, as in `cputune/vcpupin driver/queues`."""
    return " ".join(sorted(set(_unknown(known, element, ""))))


def _is_the_hosts(path: str, element: Element) -> bool:
    """Returns whether it comes from `file_backed_memory` or from SPICE's `agent_enabled`, and from nothing else."""
    if path == "memoryBacking":
        return {child.tag: child.attrib for child in element} == _FILE_BACKED
    return path == "devices/channel" and element.get("type") == "spicevmc"


def _unknown(known: Mapping[str, str], parent: Element, above: str) -> Iterator[str]:
    for child in parent:
        path = above + child.tag.rpartition("}")[2]
        if _BUILT_IN.get(path) == ((child.text or "").strip(), child.attrib) or _is_the_hosts(path, child):
            continue
        if path not in known:
            yield path
        elif known[path] != ANY:
            plain = known[path].split()
            yield from (f"{path}/{name}" for name, value in child.items() if name not in plain and value != "no")
            yield from _unknown(known, child, f"{path}/")
