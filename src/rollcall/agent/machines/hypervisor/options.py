"""What QEMU's options say of a guest's size, cards and disks. One that is not known here may add either."""

import contextlib
import json
import math
import os
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from rollcall.agent.machines.hypervisor import passthrough
from rollcall.agent.machines.hypervisor.disks import UNREAD, Disk, located, volumes_in
from rollcall.agent.machines.source import Fields

Option = tuple[str, Fields]  # Its name and its keys. What has no key is under "".

_SWITCHES = re.compile(  # They take no value.
    "S|s|daemonize|enable-.*|no-.*|nodefaults|nodefconfig|nographic|snapshot|usb|mem-prealloc|full-screen|portrait|"
    "preconfig|singlestep|only-migratable|async-teardown|win2k-hack|curses|sdl|show-cursor|localtime|semihosting"
)
_HARMLESS = re.compile(  # These, and the sections of a file by the same names, add neither card nor disk.
    "name|uuid|id|machine|M|cpu|accel|smp|m|numa|mem-path|object|global|boot|k|audio|audiodev|soundhw|display|spice|"
    "vga|vnc|rotate|acpitable|smbios|chardev|tpmdev|bios|pflash|kernel|append|initrd|dtb|compat|fw_cfg|serial|parallel|"
    "monitor|qmp|qmp-pretty|mon|debugcon|pidfile|overcommit|realtime|gdb|d|D|seed|L|action|loadvm|option-rom|rtc|"
    "icount|watchdog|watchdog-action|echr|incoming|chroot|runas|run-with|sandbox|trace|msg|iscsi|add-fd|usbdevice|"
    "balloon|fsdev|virtfs|cdrom|fda|fdb"
)
_SECTIONS = {"memory": "m", "smp-opts": "smp", "boot-opts": "boot"}
_DRIVES = ("drive", "blockdev", "hda", "hdb", "hdc", "hdd", "sd", "mtdblock")
_STORES = (*_DRIVES, "pflash", "fda", "fdb", "fsdev", "virtfs")
_TRUE = ("on", "yes", "true")
_LAYERS = ("raw", "qcow2", "qcow", "qed", "vmdk", "luks", "throttle", "copy-on-read", "null-co")  # Of another node.
_UNWIRED = ("user", "none", "passt", "hubport")  # A card behind these is on no network.
_STORAGE_ELSEWHERE = re.compile("vhost-(user-(blk|scsi)|scsi).*|vhost-vdpa-device.*")
_MIB = {"k": 1 / 1024, "m": 1, "g": 1024, "t": 1024**2}


@dataclass
class Hardware:
    fields: Fields = field(default_factory=dict)  # Of its `vms` row. What is not known is blank.
    cards: list[tuple[str, str]] = field(default_factory=list)  # Each MAC, and its tap if that is named.
    disks: list[Disk] = field(default_factory=list)
    unread_cards: str = ""  # Why it may have more.


def hardware(arguments: Iterable[str], read_file: Callable[[str], str | None] = lambda _: None) -> Hardware:
    """`read_file` gives a configuration file as QEMU read it, if it can."""
    options: list[Option] = []
    for name, keys in _options(arguments):
        text = read_file(keys.get("", "")) if name == "readconfig" else None
        options += [(name, keys)] if text is None else _sections(text)
    found, unknown = Hardware(), ""
    _add_cards(found, options)
    for name, keys in options:
        if name in _DRIVES:
            found.disks += _images(name, keys)
        elif name == "device":
            _add_device(found, keys)
        elif not _is_harmless(name, keys):
            unknown = f"whatever QEMU's option -{name} {keys.get('', '')}".rstrip() + " adds"
    found.fields = _size(options, is_whole=not unknown)
    return _completed(found, (value for _, keys in options for value in keys.values()), unknown)


def may_write(arguments: Iterable[str]) -> bool:
    """Whether they may give a guest a disk, folder, flash or file of memory that it can change."""
    for name, keys in _options(arguments):
        is_read_only = keys.get("readonly", keys.get("read-only", "")).lower() in _TRUE or keys.get("media") == "cdrom"
        is_memory_file = _kind(keys) == "memory-backend-file" and not os.path.isdir(keys.get("mem-path", ""))
        if name == "device":
            _add_device(found := Hardware(), keys)
            if found.disks:
                return True
        elif name in _STORES:
            if not is_read_only:
                return True
        elif not _is_harmless(name, keys) or (is_memory_file and keys.get("share", "").lower() in _TRUE):
            return True
    return False


def _is_harmless(name: str, keys: Fields) -> bool:
    return bool(name in ("netdev", "nic", "net") or _HARMLESS.fullmatch(name) or _only_tunes(name, keys))


def of_another_program(name: str, arguments: Iterable[str]) -> Hardware:
    return _completed(Hardware(), arguments, f"whatever {name} gives its guest")


def _completed(found: Hardware, texts: Iterable[str], unknown: str) -> Hardware:
    named = {id for text in texts for id in volumes_in(text)}
    found.disks += [Disk(volume=id) for id in sorted(named - {disk.volume for disk in found.disks})]
    if unknown:
        found.disks.append(Disk(protocol=UNREAD, source=unknown))
        found.unread_cards = unknown
    return found


def _options(arguments: Iterable[str]) -> Iterator[Option]:
    words = iter(arguments)
    for word in words:
        if not word.startswith("-"):
            yield "hda", {"": word}
        elif not _SWITCHES.fullmatch(name := word.lstrip("-")):
            yield name, _keys(next(words, ""))


def _keys(value: str) -> Fields:
    """It is JSON, or `FIRST,KEY=VALUE,…` with each other comma doubled."""
    if value.startswith("{"):
        with contextlib.suppress(ValueError):
            return dict(_flattened(json.loads(value), ""))
    keys: Fields = {}
    for part in re.findall("(?:[^,]|,,)+", value):
        key, _, text = part.partition("=") if re.match(r"[\w.-]+=", part) else ("", "", part)
        if key or key not in keys:  # Of a key that is repeated, QEMU takes the last.
            keys[key] = text.replace(",,", ",")
    return keys


def _flattened(tree: dict[str, object], above: str) -> Iterator[tuple[str, str]]:
    for key, value in tree.items():
        yield from _flattened(value, f"{above}{key}.") if isinstance(value, dict) else [(above + key, str(value))]


def _sections(text: str) -> Iterator[Option]:
    """`[NAME "ID"]`, then lines of `KEY = "VALUE"`."""
    for name, id, body in re.findall(r'^\s*\[([\w-]+)(?: "([^"]*)")?\]((?:.*\n?)*?)(?=^\s*\[|\Z)', text, re.MULTILINE):
        yield _SECTIONS.get(name, name), {"id": id} | dict(re.findall(r'^\s*(\S+)\s*=\s*"(.*)"', body, re.MULTILINE))


def _only_tunes(name: str, keys: Fields) -> bool:
    return name == "set" and not any(key.rpartition(".")[2] in ("file", "mac", "netdev", "host") for key in keys)


def _kind(keys: Fields) -> str:
    return keys.get("") or keys.get("driver") or keys.get("type", "")


def _add_cards(found: Hardware, options: list[Option]) -> None:
    """A card is known only if its MAC is stated."""
    backends = [(name, keys) for name, keys in options if name in ("netdev", "nic", "net") and _kind(keys) != "nic"]
    wired = [(name, keys) for name, keys in backends if _kind(keys) not in ("", *_UNWIRED)]
    for name, keys in options:
        if name in ("device", "nic", "net") and (mac := keys.get("mac") or keys.get("macaddr")):
            if name == "nic":
                own = [each for each in wired if each[1] is keys]
            elif "netdev" in keys:
                own = [each for each in wired if each[1].get("id") == keys["netdev"]]
            else:
                own = [each for each in wired if each[0] == "net"]
            wired = [each for each in wired if not (own and each is own[0])]
            found.cards.append((mac.lower().replace("-", ":"), own[0][1].get("ifname", "") if own else ""))
    if wired:
        found.unread_cards = f"a card with no stated MAC, on a `{_kind(wired[0][1])}` backend"


def _add_device(found: Hardware, keys: Fields) -> None:
    if (driver := _kind(keys)).startswith("vfio-pci") and "host" in keys:
        address = keys["host"] if keys["host"].count(":") == 2 else f"0000:{keys['host']}"
        found.disks += passthrough.disks_behind(address)
        if passthrough.may_be_card(address):
            found.unread_cards = f"PCI device {address}"
    elif _STORAGE_ELSEWHERE.fullmatch(driver):
        found.disks.append(Disk(protocol="vhost", source=keys.get("wwpn") or keys.get("chardev") or driver))


def _images(option: str, keys: Fields) -> Iterator[Disk]:
    """Those of one drive or node, with the nodes that it describes within itself."""
    if keys.get("if") == "pflash":
        return
    if option == "blockdev":  # Its `file` is the name of another node.
        keys, names = keys | {"driver": _kind(keys)}, []
    else:
        names = [keys.get("file") or keys.get("", "")]
    for key, value in keys.items():
        above, last = key[: key.rfind(".") + 1], key.rpartition(".")[2]
        driver = keys.get(f"{above}driver")
        if last == "filename":
            names.append(value)
        elif last == "driver" and driver == "rbd":
            names.append(f"rbd:{keys.get(f'{above}pool')}/{keys.get(f'{above}image')}")
        elif last == "driver" and driver not in _LAYERS and not {f"{above}filename", f"{above}file"} & keys.keys():
            names.append(f"{driver}:{keys.get(f'{above}path') or keys.get(f'{above}target', '')}")
    kind = "cdrom" if keys.get("media") == "cdrom" else "disk"
    for protocol, source in map(located, filter(None, names)):
        disk = Disk(kind=kind, protocol=protocol, source=source, format=keys.get("format", keys.get("driver", "qcow2")))
        disk.volume = disk.identify()
        yield disk


def _size(options: list[Option], is_whole: bool) -> Fields:
    """QEMU's defaults hold only if nothing can have changed them."""
    given: dict[str, Fields] = {"smp": {}, "m": {}, "machine": {}}
    for name, keys in options:
        given.get("machine" if name == "M" else name, {}).update(keys)
    smp, memory = given["smp"], given["m"].get("") or given["m"].get("size", "")
    is_whole &= not any(key.startswith(("smp", "memory")) for key in given["machine"])
    parts = [int(text) for key, text in smp.items() if text.isdecimal() and key != "id"]
    cpus = smp.get("") or smp.get("cpus") or smp.get("maxcpus") or (str(math.prod(parts)) if parts or is_whole else "")
    size = re.fullmatch(r"(\d{1,9}(?:\.\d+)?)([kmgt]?)i?b?", memory.lower() or "128" * is_whole)
    ram_mb = str(round(float(size[1]) * _MIB[size[2] or "m"])) if size else ""
    return {"vcpus": cpus if cpus.isdecimal() else "", "ram_mb": ram_mb}
