"""Which volume each disk is, and the volumes that a rescued or suspended VM will get back."""

import contextlib
import os
import re
from collections.abc import Collection, Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Literal
from urllib.parse import quote

import msgspec

from rollcall.agent.machines import paths
from rollcall.agent.machines.hypervisor import home
from rollcall.agent.machines.source import Fields
from rollcall.model.ids import UUID

# Any other kind may be shared with other hosts.
_LOCAL_FILESYSTEMS = re.compile(
    "ext[234]|xfs|btrfs|zfs|bcachefs|f2fs|jfs|reiserfs|vfat|exfat|ntfs3?|iso9660|udf|squashfs|erofs|overlay|aufs|"
    "(dev)?tmpfs|(hugetlb|ram|root|sys|debug|trace|security|selinux|config|efivar|ns)fs|proc|devpts|cgroup2?|mqueue|bpf"
)
UNREAD = "unread"  # As a disk's protocol: something that could not be read may stand for a disk. Its source says what.
_NOVAS_OWN = re.compile(rf"({UUID}_)?disk(\.\w+)*")  # Root, swap, ephemeral and rescue disks, and the config drive.
_LONGER_ID = re.compile(rf"volume-({UUID}(?:[-_](?!lun-\d|part\d)[A-Za-z0-9]+)+)")  # Not udev's unit or partition.

# How a VM holds an image that is not one of its present disks.
Role = Literal["", "backing-store", "copy-target", "next-boot", "host-device", "link-target", "data-file"]


class _Rbd(msgspec.Struct):
    driver: Literal["rbd"]
    pool: str
    image: str


class _Options(msgspec.Struct):
    file: _Rbd


@dataclass
class Disk:
    device: str = ""
    bus: str = ""
    kind: str = "disk"
    protocol: str = ""
    source: str = ""
    volume: str = ""
    access: Fields = field(default_factory=dict)
    serial: str = ""
    format: str = ""
    unit: str = ""  # Its place on its controller, if it is a drive.
    role: Role = ""
    top: str = ""  # The name of the disk that rests on it.
    pool: str = ""  # libvirt's, if that names it,
    folder: str = ""  # and where that keeps its files, once read.
    is_template: bool = False  # As far as this host can tell.
    is_of_base: bool = False  # It is a base's data file, or another name for a base.
    is_open: bool = False  # Nothing shows it but the open files of its VM's process.
    is_data: bool = False  # It is a data file, or another name for one.
    is_plain: bool = False  # The operator says that it is no volume and rests on none, unless it names one.
    has_whole_chain: bool = False  # Its definition lists all its bases, so libvirt will read no header for them.

    @property
    def path(self) -> str:
        """If it is a file."""
        return os.path.join(self.folder, self.source) if self.folder or self.protocol == "file" else ""

    @property
    def name(self) -> str:
        return self.source.rpartition("/")[2]

    @property
    def shows_at_storage(self) -> bool:
        """Whether its server knows who has it open. A file server does not, nor does the array under a shared group."""
        return self.protocol in ("rbd", "iscsi")

    @property
    def stored_as(self) -> str:
        """The id in its image's name. A volume that cinder has migrated keeps its own id, but gets another image."""
        if self.protocol == UNREAD:  # Its source may name the volume above it.
            return ""
        if self.protocol == "rbd" and (named := re.search("/volume-([^/@]+)(@[^/]*)?$", self.source)):
            return named[1]
        return next(iter(volumes_in(self.source)), "")

    @property
    def is_known_only_by_serial(self) -> bool:
        return self.volume == self.serial and self.serial not in self.source and not self.stored_as

    def is_template_of(self, top: "Disk") -> bool:
        """A volume's nameless base in RBD or on a file server passes for storage's own template. Only the store can
        tell if it is a volume. A local file may yet prove to be another name for one. What lies in the folder of the
        volume's own id is its snapshot or its template, on any kind of storage."""
        if self.volume or not top.volume:
            return False
        if self.protocol == "block":
            return os.path.basename(os.path.dirname(self.source)) == top.volume
        if self.protocol != "file":
            return self.protocol == "rbd"
        path = behind_links(self.source, shared_mounts())
        return not (is_local_file(path) or volumes_in(path) or behind_mounts(path))

    def identify(self) -> str:
        """Nova gives the volume's id as the serial. CloudStack gives its first 20 digits, and names the image by it."""
        if re.fullmatch(UUID, self.serial):
            return self.serial
        is_abridged = re.fullmatch(UUID, self.name) and self.serial == self.name.replace("-", "")[:20]
        # Nothing tells whether a word after the UUID belongs to the id, so this is held as well as `stored_as`.
        longer = _LONGER_ID.search(self.source.replace("--", "-")) if self.protocol in ("iscsi", "block") else None
        return self.name if is_abridged else longer[1] if longer else self.stored_as


def volumes_in(text: str) -> list[str]:
    """The ids in names like `volume-UUID`. The device mapper doubles each hyphen of a logical volume's name."""
    return re.findall(f"volume-({UUID})", text.replace("--", "-"))


def located(name: str, above: str = "") -> tuple[str, str]:
    """The protocol and source, as libvirt would give them, of what QEMU calls so. `above` is the file that names it."""
    if ":" not in name.partition("/")[0]:
        path = os.path.join(os.path.dirname(above), name)
        return "block" if path.startswith("/dev/") else "file", path
    if image := re.match("rbd:([^:]+)", name):
        return "rbd", image[1]
    with contextlib.suppress(msgspec.DecodeError):
        file = msgspec.json.decode(name.removeprefix("json:"), type=_Options).file
        return "rbd", f"{file.pool}/{file.image}"
    return "network", name


def unmatched(disks: Iterable[Disk], is_novas: bool) -> list[Disk]:
    """Those that may be a volume, though nothing tells which."""
    nameless = (disk for disk in disks if not (disk.volume or disk.is_template or disk.is_plain))
    return [
        disk
        for disk in nameless
        if disk.kind in ("disk", "lun")
        and (disk.protocol == UNREAD or not ((is_novas and is_novas_own(disk)) or _is_local(disk)))
    ]


def file_names(disks: Iterable[Disk], is_novas: bool) -> Iterator[str]:
    """Yields those that a `folder` source may list under any id, quoted. cinder's have one id everywhere."""
    for disk in disks:
        is_cinders = disk.name == f"volume-{disk.volume}" and re.fullmatch(UUID, disk.volume)
        if (disk.path or disk.pool) and not (is_cinders or (is_novas and is_in_novas_folder(disk.path))):
            yield quote(disk.name)


def is_in_novas_folder(path: str) -> bool:
    """Returns whether it is placed as nova's disks and cached images are. A `folder` source gives out no such file."""
    *_, folder, name = "", *path.split("/")
    return folder == "_base" or bool(re.match(UUID, folder) and _NOVAS_OWN.fullmatch(name))


def is_held_by_name(disk: Disk) -> bool:
    """It may be a volume under any of its `possible_ids`. Nova makes no data files, so none is its own."""
    is_no_drive = disk.is_data or disk.kind == "filesystem"
    return disk.is_template or (is_no_drive and not disk.volume and not _is_local(disk))


def possible_ids(template: Disk, pattern: str) -> set[str]:
    """Those that it may have, if it is a volume. `pattern` is where this host looks for `{volume}`."""
    name = template.name.partition("@")[0]
    before, _, after = pattern.rpartition("/")[2].partition("{volume}")
    names = re.findall(UUID, name) or [name, name.rpartition(".")[0]]
    if name.startswith(before) and name.endswith(after) and (before or after):
        names.append(name.removeprefix(before).removesuffix(after))
    return {quote(each) for each in [*names, _id_in_folder(template.source, pattern)] if each}


def _id_in_folder(path: str, pattern: str) -> str:
    """If the pattern gives each volume a folder. Any file in such a folder counts, wherever that is mounted."""
    above, _, below = pattern.partition("{volume}")
    before, after, depth = above.rpartition("/")[2], below.partition("/")[0], below.count("/")
    parts = os.path.normpath(path).split("/")
    folder = parts[-1 - depth] if 0 < depth < len(parts) else ""
    fits = folder.startswith(before) and folder.endswith(after)
    return folder.removeprefix(before).removesuffix(after) if fits else ""


def is_novas_own(disk: Disk) -> bool:
    """Nova's disks rest on its cache of images."""
    return bool(_NOVAS_OWN.fullmatch(disk.top or disk.name))


def _is_local(disk: Disk) -> bool:
    is_plain = disk.protocol == "file" and not disk.serial and is_local_file(disk.source)
    return is_plain and not _has_hard_links(disk.source)


def _has_hard_links(path: str) -> bool:
    """Nothing leads to a file's other names, and one may be a volume's."""
    path = behind_links(path, shared_mounts())
    with contextlib.suppress(OSError):
        return is_local_file(path) and os.stat(home.path(path)).st_nlink > 1
    return False


def behind_links(path: str, shared: Collection[str]) -> str:
    """Where it leads. Links under these mount points are not followed, nor those under /dev, whose names say more."""
    return paths.resolved(home.root(), path, lambda reached: reached == "/dev" or reached in shared)


_mount_tables: ContextVar[dict[str, list[tuple[str, str, str]]] | None] = ContextVar("mount_tables", default=None)
_shared_mounts: ContextVar[set[str] | None] = ContextVar("shared_mounts", default=None)


@contextlib.contextmanager
def one_mount_table() -> Iterator[None]:
    """For a pass over every disk of a host, which may have hundreds of mounts."""
    token = _mount_tables.set({})
    shared = _shared_mounts.set(shared_mounts())
    try:
        yield
    finally:
        _shared_mounts.reset(shared)
        _mount_tables.reset(token)


def _mount_table(pid: str) -> list[tuple[str, str, str]]:
    """Each mount point, its type, and which part of its file system it shows."""
    if (tables := _mount_tables.get()) is None:
        return _read_mount_table(pid)
    if pid not in tables:
        tables[pid] = _read_mount_table(pid)
    return tables[pid]


def _read_mount_table(pid: str) -> list[tuple[str, str, str]]:
    with open(f"/proc/{pid}/mountinfo", encoding="utf-8", errors="replace") as file:
        lines = [line.split(" ") for line in file]
    return [(unescaped(line[4]), line[line.index("-", 6) + 1], unescaped(line[3])) for line in lines]


def mounters() -> dict[str, tuple[int, int]]:
    """By mount point, the user and group that FUSE admits if it admits no other."""
    with open(f"/proc/{home.pid}/mounts", encoding="utf-8", errors="replace") as file:
        found = re.findall(r"^\S+ (\S+) \S+ \S*\buser_id=(\d+),group_id=(\d+)", file.read(), re.MULTILINE)
    return {unescaped(point): (int(user), int(group)) for point, user, group in found}


def unescaped(path: str) -> str:
    """The kernel writes spaces and the like in octal."""
    return re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), path)


def mounts_of(pid: str) -> list[tuple[str, str]]:
    """Each mount point and its type."""
    return [(point, kind) for point, kind, _ in _mount_table(pid)]


def mount_above(path: str, points: Iterable[str]) -> str:
    """The nearest of these, or ""."""
    above = (each for each in filter(path.startswith, points) if f"{path}/".startswith(each.rstrip("/") + "/"))
    return max(above, key=len, default="")


def behind_mounts(path: str) -> str:
    """The volume's file or the device that a bind mount shows here, by its name in its own file system. Or ""."""
    mounts = {point: (kind, root) for point, kind, root in _mount_table(home.pid)}
    kind, root = mounts.get(point := mount_above(path, mounts), ("", ""))
    if kind == "devtmpfs" and root != "/" and path == point:
        return f"/dev{root}"
    return os.path.normpath(os.path.join(root, os.path.relpath(path, point))) if volumes_in(root) else ""


def shared_mounts() -> set[str]:
    if (known := _shared_mounts.get()) is not None:
        return known
    return shared_mounts_of(home.pid)


def shared_mounts_of(pid: str) -> set[str]:
    return {point for point, kind in dict(mounts_of(pid)).items() if not _LOCAL_FILESYSTEMS.fullmatch(kind)}


def is_local_file(path: str, pid: str = "") -> bool:
    """By the mount table alone, of that process or else libvirt: to touch the file could hang on a dead file server."""
    kinds = dict(mounts_of(pid or home.pid))
    point = mount_above(os.path.normpath(path), kinds)
    return bool(point and _LOCAL_FILESYSTEMS.fullmatch(kinds[point]))
