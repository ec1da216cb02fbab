"""The features that the repair can write exactly. Each function names those of a row that are not among them.

Agents put every element of a domain that a plain nova guest lacks in `features`.
"""

from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.properties import is_described

PLAIN_VIFS = ("", "ethernet", "bridge")  # A tap on the switch. Not SR-IOV, macvtap, vDPA or vhost-user.
TRUNK_BRIDGE = "tbr-"
NOT_ITS_DISKS = {
    "backing-store",
    "copy-target",
    "next-boot",
}  # A domain takes such a volume, but the guest has no disk for it.
# These cost the host nothing that another VM could be given. Any other feature may: a pinned core, a huge page, a card.
EMULATED = ("devices/channel", "devices/watchdog", "devices/tpm", "devices/sound", "features/", "os/")
# nova builds these from extra specs and image properties alone.
_FROM_PROPERTIES = ("devices/channel", "devices/watchdog", "devices/sound", "features/", "os/bootmenu", "os/loader")


def of_vm(vm: Fact, ports: list[Fact]) -> list[str]:
    mixed = ["cards of several models"] * (len({port["model"] for port in ports} - {""}) > 1)
    strange = [each for each in vm["features"].split() if not (is_described(vm) and each.startswith(_FROM_PROPERTIES))]
    return strange + mixed + ["a rescue"] * (vm["rescued"] == "true")


def takes_more_than_its_flavor(vm: Fact) -> bool:
    return any(not feature.startswith(EMULATED) for feature in vm["features"].split())


def of_plug(port: Fact) -> list[str]:
    """What the port's binding would have to say, beyond what its host's agent says of every port."""
    in_trunk = port.is_subport or port["bridge"].startswith(TRUNK_BRIDGE)
    vif = port["vif"] if port["mac"] else "passed-through"
    return [f"a {vif} card"] * (vif not in PLAIN_VIFS) + ["a trunk"] * in_trunk


def of_attachment(attachment: Fact, *, has_key: bool) -> list[str]:
    lost = ["an encryption key that the dump lacks"] * (bool(attachment["encryption"]) and not has_key)
    if attachment["protocol"] != "rbd":
        lost.append("a storage login: stop it and run `nova-manage volume_attachment refresh`")
    return lost + attachment["features"].split()
