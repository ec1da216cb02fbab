"""Proposes an agent's settings from what its machine has. It changes nothing. See journal/proposed-sources.md.

An agent that reads the wrong source reports a full machine as empty. So this refuses where it finds nothing, or
storage that no source reads, and it never guesses an id.
"""

import contextlib
import json
import os
import re
import shutil
import socket
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from rollcall.agent.machines import containers, daemon_names, keeper, oslo, processes, settings
from rollcall.agent.machines.hypervisor import callers, disks, qemu
from rollcall.agent.machines.legacy import DAEMONS
from rollcall.agent.machines.network.ovsdb import Ovsdb, select
from rollcall.agent.machines.programs import run
from rollcall.agent.machines.storage import mounts
from rollcall.model.errors import Refused
from rollcall.model.machine import NEUTRON_SERVERS, Blind

Table = dict[str, Any]
OVN = "ovn"  # The name that a converted backup gives to the agent of OVN's databases.
_WITHIN_S = 20
_SWITCH = settings.Switch().database
_NORTHBOUND = "/run/ovn/ovnnb_db.sock"
_KEYS = {"private_key": "p", "certificate": "c", "ca_cert": "C"}  # With ovn-controller's short options.
_FILE_SERVERS = re.compile(r"nfs4?|cifs|smb3|ceph|gfs2|ocfs2|lustre|fuse\.(glusterfs|ceph-fuse|mfs)")


@dataclass
class Proposal:
    sources: list[Table] = field(default_factory=list)
    legacy: list[str] = field(default_factory=list)  # Beyond OpenStack's.
    notes: list[str] = field(default_factory=list)  # What only the operator can add.


def propose(host: str, kind: str, roster: Collection[str], earlier: Table) -> tuple[Table, list[str]]:
    """Returns the keys of its [machine] table, and notes. What it had `earlier` stays, since that may only be down."""
    found = _hypervisor() if kind == "hypervisor" else _switch(host, roster) if kind == "switch" else _storage(host)
    kept = {_subject(each): each for each in earlier.get("sources", ()) if earlier.get("kind") == kind}
    fresh = {_subject(each): each for each in found.sources}
    sources = [fresh.get(key, {}) | kept.get(key, {}) for key in kept | fresh]
    if not sources:
        raise _refusal(host, f"it has nothing that Rollcall can read as a {kind}")
    if any(each["type"] == "tgt" and "clients" not in each for each in sources):
        found.notes.append("tgt can give a volume only to the hypervisors that `clients` names.")
    names = list(dict.fromkeys([*earlier.get("legacy", DAEMONS[kind]), *found.legacy]))
    return {"sources": sources} | ({} if names == list(DAEMONS[kind]) else {"legacy": names}), found.notes


def _subject(source: Table) -> str:
    """Returns what it reads, whatever its other settings."""
    described = {"group": settings.Tgt().group} if source["type"] == "tgt" else {}
    return repr([(described | source).get(key) for key in ("type", "pool", "group", "path", "command")])


def _refusal(host: str, why: str) -> Refused:
    next_step = "Give its sources in the bundle's --template: see docs/machines.md."
    return Refused(f"no sources can be proposed for {host}, since {why}", code="unfit-host", next_step=next_step)


def _running(*names: str) -> list[processes.Process]:
    return processes.find(lambda each: not daemon_names.of_daemon(each).isdisjoint(names))


def _hypervisor() -> Proposal:
    if not (_running(*containers.LIBVIRT) or any(Path("/run/libvirt").glob("*-sock*"))):
        return Proposal()
    found = Proposal([source := {"type": "libvirt"}])
    found.legacy = sorted(callers.managers(_WITHIN_S).difference(DAEMONS["hypervisor"]))
    if _running("ovn-controller"):
        if southbound := _southbound():
            found.sources = [source | {"ovs": {"southbound": southbound}}]
        found.notes.append("Under OVN, set `ovs.relay`. With `ovs.southbound`, 4,000 hypervisors need 80 minutes.")
    if not (_running("nova-compute") or os.path.isdir("/etc/nova")):
        for bridge in sorted(path.parent.name for path in Path("/sys/class/net").glob("*/bridge")):
            found.notes.append(
                f'Only your database has the id of the network on {bridge}: networks = {{ "{bridge}" = "ID" }}'
            )
        files = (
            path
            for guest in qemu.running()
            for path, is_written in (guest.open_files() or {}).items()
            if is_written and not path.endswith(".log")
        )
        for folder in sorted({os.path.dirname(path) for path in files if not disks.is_local_file(path, "self")}):
            found.notes.append(
                f"Guests have disks in {folder}. If one agent lists that with a `folder` source, add here: "
                f'volumes = {{ protocol = "file", source = "{folder}/{{volume}}" }}'
            )
    return found


def _southbound() -> Table:
    """Returns the database as ovn-controller reaches it, or nothing if the agent could not."""
    with contextlib.suppress(Blind, LookupError, ValueError):
        switch = Ovsdb(settings.Database(database=_SWITCH), "Open_vSwitch", _WITHIN_S)
        (own,), ssl = switch.query(select("Open_vSwitch", "external_ids"), select("SSL", *_KEYS))
        found = {"database": own["external_ids"]["ovn-remote"]}
        if "ssl:" in found["database"]:
            line = " ".join(_running("ovn-controller")[0].arguments)
            for key, letter in _KEYS.items():
                given = re.search(rf"(?:--{key.replace('_', '-')}[= ]| -{letter} )(\S+)", line)
                found[key] = given[1] if given else ssl[0][key]
        return found if all(os.path.isfile(found[key]) for key in _KEYS if key in found) else {}
    return {}


def _switch(host: str, roster: Collection[str]) -> Proposal:
    has_ovn = os.path.exists(containers.find(_NORTHBOUND, "ovsdb-server"))
    if host == OVN:
        return Proposal([{"type": "ovn"}] * has_ovn)
    dhcp = Path(containers.find("/var/lib/neutron/dhcp", "neutron-dhcp-agent"))
    has_switch = os.path.exists(containers.address(_SWITCH).removeprefix("unix:"))
    kinds = ["ovn"] * (has_ovn and OVN not in roster)
    kinds += ["dnsmasq"] * bool(_running("neutron-dhcp-agent") or any(dhcp.glob("*")))
    kinds += ["ovs"] * (has_switch and not _running("ovn-controller"))
    if not has_switch and _running("neutron-l3-agent"):
        raise _refusal(host, "its routers are not on Open vSwitch")
    if not kinds and (_running(*NEUTRON_SERVERS) or os.path.isfile(containers.find("/etc/neutron/neutron.conf"))):
        kinds.append("daemons")
    if not kinds and _running("lldpd"):
        kinds.append("lldp")
    return Proposal([{"type": kind} for kind in kinds])


def _storage(host: str) -> Proposal:
    if backends := _cinders_backends(host):
        return Proposal([source for name, values in backends.items() for source in _of_backend(host, name, values)])
    if any(Path("/sys/kernel/config/target/core").glob("*_*/*/udev_path")):
        raise _refusal(host, "it serves volumes through LIO")
    sources = [{"type": "tgt", "group": group} for group in _groups(host)] if _running("tgtd") else []
    return Proposal(sources + [{"type": "folder", "path": path} for path in _exported() or _mounted()])


def _cinders_backends(host: str) -> dict[str, dict[str, str]]:
    """Returns the settings of each. If some are kept under this agent's name, the others are another agent's."""
    daemon = next(iter(oslo.masters("cinder-volume")), None)
    names = (oslo.named_files(daemon) if daemon else []) or ["/etc/cinder/cinder.conf"]
    files = [oslo.seen_by(daemon.pid if daemon else "self", name) for name in names]
    try:
        common = oslo.section("DEFAULT", files)
        defaults = {"backend_host": common.get("host", socket.gethostname())} | oslo.section("backend_defaults", files)
        enabled = filter(None, map(str.strip, common.get("enabled_backends", "").split(",")))
        backends = {name: defaults | oslo.section(name, files) for name in enabled}
    except oslo.UNREADABLE as error:
        raise _refusal(host, f"cinder's settings cannot be read: {error}") from error
    if common.get("volume_name_template", "volume-%s") != "volume-%s" and backends:
        raise _refusal(host, "cinder has a `volume_name_template` of its own")
    return {name: values for name, values in backends.items() if values["backend_host"] == host} or backends


def _of_backend(host: str, name: str, values: dict[str, str]) -> list[Table]:
    driver = values.get("volume_driver", "LVMVolumeDriver").rpartition(".")[2]
    if driver == "RBDDriver":
        given = {"conf": values.get("rbd_ceph_conf"), "user": values.get("rbd_user")}
        return [{"type": "rbd", "pool": values.get("rbd_pool", "rbd")} | {k: v for k, v in given.items() if v}]
    if driver == "LVMVolumeDriver" and values.get("target_helper", "tgtadm") == "tgtadm":
        return [{"type": "tgt", "group": values.get("volume_group", settings.Tgt().group)}]
    raise _refusal(host, f"no built-in source reads cinder's backend {name} ({values.get('target_helper', driver)})")


def _groups(host: str) -> list[str]:
    """Returns the groups that have logical volumes with the default prefix, if tgt serves no others."""
    try:
        report = json.loads(run(["lvs", "--readonly", "--reportformat=json", "--options=vg_name,lv_name"], _WITHIN_S))
        shown = run(["tgtadm", "--lld=iscsi", "--op=show", "--mode=target"], _WITHIN_S).decode(errors="replace")
    except Blind as error:
        raise _refusal(host, str(error)) from error
    prefix = settings.Tgt().prefix
    for path in re.findall(r"Backing store path: (/.*)", shown):
        if prefix not in path.replace("--", "-"):
            raise _refusal(host, f"tgt serves {path}, whose name does not begin with {prefix}")
    return sorted({each["vg_name"] for each in report["report"][0]["lv"] if each["lv_name"].startswith(prefix)})


def _exported() -> list[str]:
    """Returns the outermost folders that this machine's NFS server exports."""
    paths = mounts.exported()
    return sorted(path for path in paths if not disks.mount_above(path, paths - {path}))


def _mounted() -> list[str]:
    return sorted({point for point, kind in disks.mounts_of("self") if _FILE_SERVERS.fullmatch(kind)})


def lacking(machine: settings.Machine) -> list[str]:
    """Returns the programs that its sources will run at each scan, and that this machine has nowhere."""
    needs = {settings.Libvirt: ["ip"], settings.Tgt: ["tgtadm", "lvs"], settings.Lldp: ["lldpctl"]}
    needs |= {settings.Ovs: ["ovsdb-client"], settings.Ovn: ["ovsdb-client"]}
    programs = (
        program
        for each in machine.sources
        for program in (each.command[:1] if isinstance(each, settings.Exec) else needs.get(type(each), ()))
    )
    return sorted(
        {each for each in programs if not shutil.which(containers.tool([each])[0], path=keeper.search_path())}
    )
