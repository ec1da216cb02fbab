"""The images behind a file. libvirt lists a qcow2 file's bases only while the VM runs, and reads them anew at
each start. It lists neither where a link leads nor, as a rule, a data file."""

import contextlib
import os
import re
import struct
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import partial
from urllib.parse import quote

from rollcall.agent.machines.hypervisor import home
from rollcall.agent.machines.hypervisor.disks import (
    UNREAD,
    Disk,
    Role,
    behind_links,
    behind_mounts,
    is_in_novas_folder,
    is_local_file,
    is_novas_own,
    located,
    mount_above,
    shared_mounts,
    volumes_in,
)
from rollcall.agent.machines.hypervisor.file_servers import FileServers, Unread
from rollcall.model.made_up import ANY_FILE

_HEADER = struct.Struct(">4sIQI")  # Magic, version, and the place and length of the backing image's name.
_MAGIC = b"QFI\xfb"
_WORD, _EXTENSION = struct.Struct(">I"), struct.Struct(">II")  # An extension begins with its type and length.
_OLD_HEADER_BYTES, _LENGTH_AT = 72, 100  # Since version 3, the header gives its own length.
_BACKING_FORMAT, _DATA_FILE = 0xE2792ACA, 0x44415441
_FEATURES = struct.Struct(">20xI48xQ")  # The size of a cluster as a power of two, and the incompatible features.
_HAS_DATA_FILE = 4
_MAX_NAME_BYTES, _MAX_DEPTH = 1023, 200  # QEMU's limit, and libvirt's.
_QED, _QED_MAGIC = struct.Struct("<4s12xQ32xII"), b"QED\0"  # Magic, features, and the backing name's place and length.
_QED_IS_BACKED, _QED_ON_RAW = 1, 4
_VMDK_MAGIC, _VMDK_BYTES = b"KDMV", 64 << 10  # A sparse file's descriptor follows its header. Others are only that.
_VMDK_PARENT = re.compile(rb'^parentFileNameHint ?= ?"([^"\n\0]+)"', re.MULTILINE)
_VMDK_EXTENT = re.compile(rb'^(?:RW|RDONLY) \d+ \w+ "([^"\n\0]+)"', re.MULTILINE)
_LAYERED = ("qcow2", "qcow", "qed", "vmdk")  # The formats in which a file can name others.
_MAX_CLUSTER_BYTES = 2 << 20  # The header, its extensions and the name are in the first cluster.
_NOVAS_CACHE = "_base"
_DEVICES = "/dev"
_USUAL_BYTES = 4096  # Enough for them, unless the header says otherwise.

_Start = Callable[[int], bytes]  # Reads so much of a file's start.


def bases(disks: Iterable[Disk], servers: FileServers) -> Iterator[Disk]:
    """Of disks that are not open. On a file server, that includes their data files."""
    for top in disks:
        try:
            yield from _chain(top, servers)
        except Unread:
            yield _behind(top, "backing-store", UNREAD, f"under {top.source} (whose header has not been read)")


def _chain(top: Disk, servers: FileServers) -> Iterator[Disk]:
    if not top.path and top.has_whole_chain:
        return
    if top.format in _LAYERED and not top.path and top.protocol != "block":
        raise Unread
    disk = top
    for _ in range(_MAX_DEPTH):
        start: _Start = partial(_local_start, disk.path)
        if disk.format in _LAYERED and disk.protocol == "block":
            mount, start = _DEVICES, partial(_device_start, servers, disk.source)
        elif not _is_layered(disk):
            break
        elif mount := (found := on_server(disk.path))[0]:
            start = partial(servers.start_of, *found)
        for data in _data_files(disk, start) if mount else ():
            data.is_template = disk.is_template and data.is_template_of(top)
            yield data
        name, format = _backing(disk.format, start)
        if not name:
            break
        protocol, source = located(name, disk.path or disk.source)
        disk = _behind(top, "backing-store", "block" if mount == _DEVICES and "/" not in name else protocol, source)
        if mount and is_novas_own(top) and not (top.volume or disk.volume) and _place(source)[0] == _NOVAS_CACHE:
            break
        disk.format, disk.is_template = format, disk.is_template_of(top)
        yield disk


def unmounted(disks: Iterable[Disk]) -> Iterator[Disk]:
    """A file whose folder is empty or missing may be on a file server that is not mounted now."""
    for top in disks:
        mount, path = on_server(top.path) if top.path.startswith("/") else ("/", "")
        if not mount and not (top.volume and top.format not in _LAYERED) and _is_bare(os.path.dirname(path)):
            yield _behind(top, "backing-store", UNREAD, f"{top.source} (whose folder is empty, as if not mounted)")


def _is_bare(folder: str) -> bool:
    with contextlib.suppress(OSError), os.scandir(home.path(folder)) as entries:
        return next(entries, None) is None
    return True


def _device_start(servers: FileServers, path: str, size: int) -> bytes:
    """A device may hang as a server does. One that is missing may only be inactive while its VM is stopped."""
    if not (start := servers.start_of(_DEVICES, path, size)):
        raise Unread
    return start


def other_names(disks: Iterable[Disk]) -> Iterator[Disk]:
    """The data files of the local ones, and what they or those are links to or bind mounts of."""
    files = [disk for disk in disks if disk.path and not disk.is_template]
    shared = shared_mounts() if files else set()
    for disk in files:
        is_readable = _is_layered(disk) and not on_server(disk.path)[0]
        data = _data_files(disk, partial(_local_start, disk.path)) if is_readable else []
        yield from data
        for each in (each for each in (disk, *data) if each.path.startswith("/")):
            reached = behind_links(each.path, shared)
            for target in sorted({reached, behind_mounts(reached)} - {"", os.path.normpath(each.path)}):
                image = _behind(each, "link-target", *located(target))
                if image.volume or not each.volume:  # Otherwise the link names it.
                    yield image


def linked_names(disks: Iterable[Disk], servers: FileServers) -> Iterator[str]:
    """Yields the quoted names of the files to which links lead, or `ANY_FILE` for a path that cannot be followed."""
    for disk in (each for each in disks if each.path.startswith("/")):
        mount, path = on_server(disk.path)
        try:
            name = os.path.basename(servers.target_of(mount, path) if mount else path)
        except Unread:
            yield ANY_FILE
            continue
        may_be_away = not mount and disk.kind in ("disk", "lun") and not is_in_novas_folder(path)
        if may_be_away and _is_bare(os.path.dirname(path)):
            yield ANY_FILE
        elif name != disk.name:
            yield quote(name)


def open_images(files: Mapping[str, bool], known: Collection[Disk]) -> Iterator[Disk]:
    """The further files that a QEMU has open, such as a data file. The kernel names them with no server's help."""
    ids = {id for disk in known for id in (disk.volume, disk.stored_as) if id}
    places = {_place(disk.path or disk.source) for disk in known}
    for path, is_written in files.items():
        disk = Disk(protocol="file", source=path, role="data-file" if is_written else "backing-store", is_open=True)
        disk.volume = next(reversed(volumes_in(path)), "")
        if (disk.volume or disk.name) in ids or (not disk.volume and _place(path) in places):
            continue
        disk.is_template = not (disk.volume or is_local_file(path))
        if disk.volume or disk.is_template:
            yield disk


def _place(path: str) -> tuple[str, ...]:
    """Its folder's name and its own. Either may hold an id, and links further up may give it another path."""
    return tuple(os.path.normpath(path).split("/")[-2:])


def named_in(start: _Start) -> list[str]:
    """Returns the base and the data files that an image of any format names."""
    is_vmdk = start(_USUAL_BYTES).startswith((_VMDK_MAGIC, b"# Disk DescriptorFile"))
    disk = Disk(format="vmdk" if is_vmdk else "qcow2")
    return list(filter(None, [_backing(disk.format, start)[0], *(each.source for each in _data_files(disk, start))]))


def _data_files(disk: Disk, start: _Start) -> list[Disk]:
    if disk.format == "vmdk":
        header = start(_VMDK_BYTES)
        extents = [] if header.startswith(_VMDK_MAGIC) else _VMDK_EXTENT.findall(header)
        names = [name.decode(errors="replace") for name in extents]
    else:
        names = [_data_file(start)]
    return [_behind(disk, "data-file", *located(name, disk.path or disk.source)) for name in names if name]


def _behind(top: Disk, role: Role, protocol: str, source: str) -> Disk:
    disk = Disk(top.device, kind=top.kind, protocol=protocol, source=source, role=role, top=top.top or top.name)
    disk.volume = disk.identify()
    disk.is_of_base = top.role == "backing-store" or top.is_of_base
    disk.is_data = role == "data-file" or top.is_data
    is_base = role == "backing-store" or disk.is_of_base  # Clones rest on one image.
    disk.access = {"shareable": "true" if is_base else top.access.get("shareable", "")}
    return disk


def _is_layered(disk: Disk) -> bool:
    """A guest can write anything to a raw image, such as a header."""
    return disk.format in _LAYERED and disk.path.startswith("/")


def on_server(path: str) -> tuple[str, str]:
    """The mount point of the file server that it leads to, or "". And where it leads."""
    path = behind_links(path, shared := shared_mounts())
    return "" if is_local_file(path) else mount_above(path, shared) or "/", path


def _local_start(path: str, size: int) -> bytes:
    with contextlib.suppress(FileNotFoundError), open(home.path(path), "rb") as file:
        return file.read(size)
    return b""  # The VM cannot start.


def _backing(format: str, start: _Start) -> tuple[str, str]:
    """The name and the format of the image under it."""
    if format == "vmdk":
        parent = _VMDK_PARENT.search(start(_VMDK_BYTES))
        return parent[1].decode(errors="replace") if parent else "", "vmdk"
    magic, features, place, length = _QED.unpack_from(start(_USUAL_BYTES).ljust(_QED.size))
    if magic == _QED_MAGIC and features & _QED_IS_BACKED and place < _MAX_CLUSTER_BYTES:
        end = place + min(length, _MAX_NAME_BYTES)
        name = start(max(end, _USUAL_BYTES))[place:end].decode(errors="replace")
        return name, "raw" if features & _QED_ON_RAW else "qed"  # Or qcow2, which the magic will tell.
    magic, version, place, length = _HEADER.unpack_from(start(_USUAL_BYTES).ljust(_HEADER.size))
    if magic != _MAGIC or not 0 < place < _MAX_CLUSTER_BYTES:
        return "", ""
    end = place + min(length, _MAX_NAME_BYTES)
    header = start(max(end, _USUAL_BYTES))
    # An old header gives no format. The domain's definition may then say that it is qcow2.
    return header[place:end].decode(errors="replace"), _extension(header[:place], version, _BACKING_FORMAT) or "qcow2"


def _data_file(start: _Start) -> str:
    header = start(_USUAL_BYTES).ljust(_FEATURES.size, b"\0")
    (magic, version, *_), (cluster, features) = _HEADER.unpack_from(header), _FEATURES.unpack_from(header)
    if magic == _MAGIC and version > 2 and features & _HAS_DATA_FILE:
        return _extension(start(min(1 << min(cluster, 31), _MAX_CLUSTER_BYTES)), version, _DATA_FILE)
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
