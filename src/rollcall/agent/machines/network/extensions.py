"""The extensions that neutron's agents load here. A dump lists only those that were on when it was taken."""

import contextlib
import os
from collections.abc import Collection, Iterator
from pathlib import Path
from urllib.parse import quote

from rollcall.agent.machines import oslo

ETC = Path("/etc")
_OWN_FILES = {
    "neutron-openvswitch-agent": "openvswitch_agent.ini",
    "neutron-linuxbridge-agent": "linuxbridge_agent.ini",
    "neutron-sriov-nic-agent": "sriov_agent.ini",
    "neutron-macvtap-agent": "macvtap_agent.ini",
    "neutron-l3-agent": "l3_agent.ini",
}


def loaded(running: Collection[str]) -> str:
    """A word `DAEMON,EXTENSION,...` for each daemon whose settings can be read."""
    words = set()
    for daemon in _OWN_FILES:
        setups = list(_of_running(daemon) if daemon in running else _usual(daemon))
        if setups and all(os.access(file, os.R_OK) for files in setups for file in files):
            with contextlib.suppress(*oslo.UNREADABLE):
                listed = ",".join(oslo.section("agent", files).get("extensions", "") for files in setups)
                words.add(",".join([daemon, *sorted({quote(name.strip()) for name in listed.split(",")} - {""})]))
    return " ".join(sorted(words))


def _of_running(daemon: str) -> Iterator[list[Path]]:
    for process in oslo.masters(daemon):
        yield [oslo.seen_by(process.pid, file) for file in oslo.named_files(process) or [f"{ETC}/neutron/neutron.conf"]]


def _usual(daemon: str) -> Iterator[list[Path]]:
    """Where packages keep a daemon's files, and where Kolla keeps those of a container."""
    names = ("neutron.conf", *["ml2_conf.ini"] * (daemon != "neutron-l3-agent"), _OWN_FILES[daemon])
    for home in (ETC / "neutron", ETC / "kolla" / daemon.replace("-nic", "")):
        files = [file for name in names for file in (home / name, home / "plugins/ml2" / name) if os.path.exists(file)]
        if files and files[-1].name == names[-1]:
            yield files
