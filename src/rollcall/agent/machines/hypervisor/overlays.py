"""The images under a local qcow2 file. libvirt lists them only while the VM runs, and reads them anew at each start."""

import contextlib
import os
import re
import struct
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import Literal

import msgspec

from rollcall.agent.machines.hypervisor.disks import Disk, is_local_file

_HEADER = struct.Struct(">4sIQI")  # Magic, version, and the place and length of the backing image's name.
_MAGIC = b"QFI\xfb"
_WORD, _EXTENSION = struct.Struct(">I"), struct.Struct(">II")  # An extension begins with its type and length.
_OLD_HEADER_BYTES, _LENGTH_AT = 72, 100  # Since version 3, the header gives its own length.
_BACKING_FORMAT = 0xE2792ACA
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
        for _ in range(_MAX_DEPTH):
            # A guest can write anything to a raw image, such as a header.
            if not (disk.format == "qcow2" and disk.protocol == "file" and is_local_file(disk.source)):
                break
            name, format = _backing(disk.source)
            if not name:
                break
            protocol, source = _located(name, disk.source)
            disk = Disk(top.device, kind=top.kind, protocol=protocol, source=source, format=format, top=top.name)
            disk.volume = disk.identify()
            if not disk.is_template_of(top):
                yield replace(disk, role="backing-store")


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
            return file.read(min(length, _MAX_NAME_BYTES)).decode(errors="replace"), _backing_format(header, version)
    except FileNotFoundError:  # The VM cannot start.
        return "", ""


def _backing_format(header: bytes, version: int) -> str:
    """An old header gives none. The domain's definition may then say that it is qcow2."""
    with contextlib.suppress(struct.error):  # At the end of the extensions.
        at = _WORD.unpack_from(header, _LENGTH_AT)[0] if version > 2 else _OLD_HEADER_BYTES
        while (found := _EXTENSION.unpack_from(header, at))[0]:
            kind, length = found
            at += _EXTENSION.size
            if kind == _BACKING_FORMAT:
                return header[at : at + length].decode(errors="replace")
            at += -(-length // 8) * 8
    return "qcow2"
