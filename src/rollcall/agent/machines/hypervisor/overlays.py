"""The images behind a local file. libvirt lists a qcow2 file's bases only while the VM runs, and reads them anew at
each start. It lists neither where a link leads nor, as a rule, a data file."""

import contextlib
import os
import re
import struct
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import Literal

import msgspec

from rollcall.agent.machines.hypervisor.disks import Disk, Role, behind_links, is_local_file, shared_mounts

_HEADER = struct.Struct(">4sIQI")  # Magic, version, and the place and length of the backing image's name.
_MAGIC = b"QFI\xfb"
_WORD, _EXTENSION = struct.Struct(">I"), struct.Struct(">II")  # An extension begins with its type and length.
_OLD_HEADER_BYTES, _LENGTH_AT = 72, 100  # Since version 3, the header gives its own length.
_BACKING_FORMAT, _DATA_FILE = 0xE2792ACA, 0x44415441
_FEATURES = struct.Struct(">20xI48xQ")  # The size of a cluster as a power of two, and the incompatible features.
_HAS_DATA_FILE = 4
_MAX_NAME_BYTES, _MAX_DEPTH = 1023, 200  # QEMU's limit, and libvirt's.
_MAX_CLUSTER_BYTES = 2 << 20  # The header, its extensions and the name are in the first cluster.


class _Rbd(msgspec.Struct):
    driver: Literal["rbd"]
    pool: str
    image: str


class _Options(msgspec.Struct):
    file: _Rbd


def bases(disks: Iterable[Disk]) -> Iterator[Disk]:
    for top in disks:
        disk = top
        if top.pool and not top.folder and top.format == "qcow2":  # Nothing tells what it rests on.
            yield _behind(top, "backing-store", top.protocol, top.pool)
        for _ in range(_MAX_DEPTH):
            name, format = _backing(disk.path) if _has_header(disk) else ("", "")
            if not name:
                break
            disk = replace(_behind(top, "backing-store", *_located(name, disk.path)), format=format)
            if not disk.is_template_of(top):
                yield disk


def other_names(disks: Iterable[Disk]) -> Iterator[Disk]:
    """Their data files, and what they or those are links to."""
    files = [disk for disk in disks if disk.path]
    shared = shared_mounts() if files else set()
    for disk in files:
        name = _data_file(disk.path) if _has_header(disk) else ""
        data = [_behind(disk, "data-file", *_located(name, disk.path))] if name else []
        yield from data
        for each in (disk, *data):
            if each.path.startswith("/") and (target := behind_links(each.path, shared)) != os.path.normpath(each.path):
                image = _behind(each, "link-target", *_located(target, ""))
                if image.volume or not each.volume:  # Otherwise the link names it.
                    yield image


def _behind(top: Disk, role: Role, protocol: str, source: str) -> Disk:
    disk = Disk(top.device, kind=top.kind, protocol=protocol, source=source, role=role, top=top.top or top.name)
    disk.volume = disk.identify()
    is_base = "backing-store" in (role, top.role)  # Clones rest on one image.
    disk.access = {"shareable": "true" if is_base else top.access.get("shareable", "")}
    return disk


def _has_header(disk: Disk) -> bool:
    """A guest can write anything to a raw image, such as a header."""
    return bool(disk.format == "qcow2" and disk.path and is_local_file(disk.path))


def _located(name: str, above: str) -> tuple[str, str]:
    """Its protocol and source, as libvirt would give them."""
    if ":" not in name.partition("/")[0]:
        path = os.path.join(os.path.dirname(above), name)
        return "block" if path.startswith("/dev/") else "file", path
    if image := re.match("rbd:([^:]+)", name):
        return "rbd", image[1]
    with contextlib.suppress(msgspec.DecodeError):
        file = msgspec.json.decode(name.removeprefix("json:"), type=_Options).file
        return "rbd", f"{file.pool}/{file.image}"
    return "network", name


def _backing(path: str) -> tuple[str, str]:
    """The name and the format of the image under it."""
    try:
        with open(path, "rb") as file:
            magic, version, place, length = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size))
            if magic != _MAGIC or not 0 < place < min(os.fstat(file.fileno()).st_size, _MAX_CLUSTER_BYTES):
                return "", ""
            file.seek(0)
            header = file.read(place)
            # An old header gives no format. The domain's definition may then say that it is qcow2.
            format = _extension(header, version, _BACKING_FORMAT) or "qcow2"
            return file.read(min(length, _MAX_NAME_BYTES)).decode(errors="replace"), format
    except FileNotFoundError:  # The VM cannot start.
        return "", ""


def _data_file(path: str) -> str:
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        start = file.read(_FEATURES.size).ljust(_FEATURES.size, b"\0")
        (magic, version, *_), (cluster, features) = _HEADER.unpack_from(start), _FEATURES.unpack(start)
        if magic == _MAGIC and version > 2 and features & _HAS_DATA_FILE:
            file.seek(0)
            return _extension(file.read(min(1 << min(cluster, 31), _MAX_CLUSTER_BYTES)), version, _DATA_FILE)
    return ""


def _extension(header: bytes, version: int, wanted: int) -> str:
    with contextlib.suppress(struct.error):  # At the end of the extensions.
        at = _WORD.unpack_from(header, _LENGTH_AT)[0] if version > 2 else _OLD_HEADER_BYTES
        while (found := _EXTENSION.unpack_from(header, at))[0]:
            kind, length = found
            at += _EXTENSION.size
            if kind == wanted:
                return header[at : at + min(length, _MAX_NAME_BYTES)].decode(errors="replace")
            at += -(-length // 8) * 8
    return ""
