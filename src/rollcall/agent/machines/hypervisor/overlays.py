"""The images under a local qcow2 file. libvirt lists them only while the VM runs, and reads them anew at each start."""

import os
import struct
from collections.abc import Iterable, Iterator
from dataclasses import replace

from rollcall.agent.machines.hypervisor.disks import Disk, is_local_file

_HEADER = struct.Struct(">4sIQI")  # Magic, version, and the place and length of the backing image's name.
_MAGIC = b"QFI\xfb"
_MAX_NAME_BYTES, _MAX_DEPTH = 1023, 200  # QEMU's limit, and libvirt's.


def bases(disks: Iterable[Disk]) -> Iterator[Disk]:
    for top in disks:
        disk = top
        for _ in range(_MAX_DEPTH if top.format == "qcow2" else 0):
            if not (disk.protocol == "file" and is_local_file(disk.source) and (name := _backing_name(disk.source))):
                break
            is_path = ":" not in name.partition("/")[0]
            source = os.path.join(os.path.dirname(disk.source), name) if is_path else name
            protocol = "network" if not is_path else "block" if source.startswith("/dev/") else "file"
            disk = Disk(top.device, kind=top.kind, protocol=protocol, source=source, role="backing-store", top=top.name)
            yield replace(disk, volume=disk.identify())


def _backing_name(path: str) -> str:
    try:
        with open(path, "rb") as file:
            magic, _, place, length = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size))
            if magic != _MAGIC or not 0 < place < os.fstat(file.fileno()).st_size:
                return ""
            file.seek(place)
            return file.read(min(length, _MAX_NAME_BYTES)).decode(errors="replace")
    except FileNotFoundError:  # The VM cannot start.
        return ""
