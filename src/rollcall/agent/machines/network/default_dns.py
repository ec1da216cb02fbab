"""The DNS servers that neutron's server here has OVN name to a subnet that has none of its own."""

import contextlib
import re
from collections.abc import Collection, Iterator
from pathlib import Path

from rollcall.agent.machines import oslo
from rollcall.agent.machines.network import extensions
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.machine import NEUTRON_SERVERS, NO_DNS


def servers(running: Collection[str]) -> str:
    """Returns them in neutron's order, or `NO_DNS`. It is empty if no settings can be read, or if they disagree."""
    found = set()
    with contextlib.suppress(OSError, BadInput, *oslo.UNREADABLE):
        for files, resolver in _setups(running):
            if "ovn_nb_connection" in (settings := oslo.section("ovn", files)):  # Or some file is not among these.
                found.add(_default(settings.get("dns_servers", ""), resolver))
        return found.pop() if len(found) == 1 else ""
    return ""


def _setups(running: Collection[str]) -> Iterator[tuple[list[Path], Path]]:
    """Yields the files of each server, with its resolv.conf. A stopped one's are where packages and Kolla keep them."""
    masters = [process for daemon in NEUTRON_SERVERS if daemon in running for process in oslo.masters(daemon)]
    for process in masters:
        usual = ("/etc/neutron/neutron.conf", "/etc/neutron/plugins/ml2/ml2_conf.ini")
        files = [oslo.seen_by(process.pid, file) for file in oslo.named_files(process) or usual]
        yield files, oslo.seen_by(process.pid, "/etc/resolv.conf")
    for home in () if masters else (extensions.ETC / "neutron", extensions.ETC / "kolla/neutron-server"):
        if (home / "neutron.conf").exists():
            files = [home / name for name in ("neutron.conf", "ml2_conf.ini", "plugins/ml2/ml2_conf.ini")]
            yield files, extensions.ETC / "resolv.conf"


def _default(configured: str, resolver: Path) -> str:
    """For each IP version, neutron takes its own setting, or else its machine's name servers."""
    own = [canonical_ip(ip.strip()) for ip in configured.split(",") if ip.strip()]
    named = re.findall(
        r"^nameserver\s+([\da-fA-F.:]+)", resolver.read_text() if resolver.exists() else "", re.MULTILINE
    )
    versions = {":" in ip for ip in own}
    return " ".join([*own, *(canonical_ip(ip) for ip in named if (":" in ip) not in versions)]) or NO_DNS
