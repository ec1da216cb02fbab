"""What libvirt knew of each VM that a plan has deleted, so that an operator can undo it."""

from pathlib import Path
from xml.etree.ElementTree import tostring

import libvirt

from rollcall.agent.machines.hypervisor import dhcp
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.common import disk
from rollcall.model.machine import ActionFailed

FOLDER = "deleted-1"  # In the agent's state folder. The number is the format's.


def keep(state: Path, handle: libvirt.virDomain) -> None:
    """A definition may hold a console's password, so only the agent's user can read it."""
    secure = libvirt.VIR_DOMAIN_XML_SECURE  # A snapshot's and a checkpoint's flag has the same value.
    texts = {"domain": handle.XMLDesc(secure | libvirt.VIR_DOMAIN_XML_INACTIVE), "running": handle.XMLDesc(secure)}
    for kind, found, parents_first in (
        ("snapshot", handle.listAllSnapshots, libvirt.VIR_DOMAIN_SNAPSHOT_LIST_TOPOLOGICAL),
        ("checkpoint", handle.listAllCheckpoints, libvirt.VIR_DOMAIN_CHECKPOINT_LIST_TOPOLOGICAL),
    ):
        try:
            texts |= {f"{kind}-{place:04}": each.getXMLDesc(secure) for place, each in enumerate(found(parents_first))}
        except libvirt.libvirtError as error:
            if error.get_error_code() != libvirt.VIR_ERR_NO_SUPPORT:
                raise
    for place, (network, host) in enumerate(dhcp.entries(handle.connect(), parse(texts["running"], ""))):
        texts[f"dhcp-{place}-{network.name()}"] = tostring(host, encoding="unicode")
    folder = state / FOLDER / handle.UUIDString()
    try:
        folder.mkdir(0o700, parents=True, exist_ok=True)
        for name, text in texts.items():
            (file := folder / f"{name}.xml").write_text(text, "utf-8")
            disk.sync(file)
        for each in (folder, folder.parent, state):
            disk.sync(each)
    except OSError as error:
        raise ActionFailed(f"the VM's definition cannot be kept in {folder}: {error.strerror}") from error
