"""The format in which a new VM gets a volume. See journal/bugs/qcow2-volume-given-as-raw.md.

A guest can write any header to a raw volume, and QEMU would open whatever files that names. So a header never proves a
format. But no guest can remove its image's header, so a volume that has none is raw.
"""

from rollcall.agent.machines import programs, settings
from rollcall.agent.machines.hypervisor import file_servers, overlays, remote_volumes
from rollcall.model.machine import ActionFailed

_READ_WITHIN_S, HEADER_BYTES = 20, 512
_MARKS = {  # Where each is, and what it may be.
    "qcow2": (0, (b"QFI\xfb",)),
    "QED": (0, (b"QED\0",)),
    "VMDK": (0, (b"KDMV", b"COWD", b"# Disk DescriptorFile")),
    "VDI": (64, (b"\x7f\x10\xda\xbe",)),
    "VHD": (0, (b"conectix",)),
    "VHDX": (0, (b"vhdxfile",)),
    "Parallels": (0, (b"WithoutFreeSpace", b"WithouFreSpacExt")),
    "LUKS": (0, (b"LUKS\xba\xbe",)),
}
_ADVICE = "if all volumes have one format, give it as `format` in the libvirt source's `volumes` table"


def format_of(name: str, access: settings.VolumeAccess, secret: bytes) -> str:
    if access.format:
        return access.format
    try:
        if access.protocol in remote_volumes.PROTOCOLS:
            header = remote_volumes.read_start(name, access, secret, HEADER_BYTES, _READ_WITHIN_S)
        else:
            mount, path = overlays.on_server(name)
            header = file_servers.read_start(mount or "/", path, HEADER_BYTES, _READ_WITHIN_S)
    except (file_servers.Unread, programs.ProgramFailed) as error:
        raise unread(name, error) from error
    if format := marked_in(header):
        raise ActionFailed(f"{name} may be a {format} image, or a raw one whose guest wrote that header; {_ADVICE}")
    return "raw"


def marked_in(header: bytes) -> str:
    """Returns the format whose mark it has, if any."""
    return next((format for format, (place, marks) in _MARKS.items() if header.startswith(marks, place)), "")


def unread(name: str, error: Exception) -> ActionFailed:
    why = f" ({error})" if str(error) else ""
    return ActionFailed(f"{name} cannot be read, so its format is unknown; {_ADVICE}{why}")
