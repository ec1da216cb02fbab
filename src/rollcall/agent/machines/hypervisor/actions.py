"""Prepares a change to a domain, and has `calls` make it under a keeper."""

import contextlib
import os
import re
import sys
from functools import partial
from pathlib import Path
from xml.etree.ElementTree import fromstring

import libvirt
import msgspec

from rollcall.agent.machines import programs, settings
from rollcall.agent.machines.hypervisor import calls, formats, leases, logbook, login, root_disks, vlans
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.networks import layout_of
from rollcall.agent.machines.hypervisor.surroundings import Surveyor
from rollcall.agent.machines.hypervisor.template import Wiring, check_ends, domain_name, domain_xml, read_template
from rollcall.agent.machines.hypervisor.watch import start_events
from rollcall.agent.machines.legacy import Legacy
from rollcall.agent.machines.network.ovs import SwitchView
from rollcall.agent.machines.source import Fields
from rollcall.model import builds
from rollcall.model.ids import as_uuid
from rollcall.model.machine import AGAIN, ActionFailed
from rollcall.model.signed import Action
from rollcall.model.tables import ANY_NETWORK, MAX_FIELD_BYTES, NO_NETWORK, Tables, make_row, row_fields, spread

ACTIONS: tuple[Action, ...] = (
    "create",
    "stop",
    "start",
    "reboot",
    "link-down",
    "link-up",
    "delete",
    "detach",
    "unplug",
)
_NEUTRON = "neutron-openvswitch-agent"
_CALL_WITHIN_S = 3600  # Long, since killing the caller would not recall the call.
_PROGRAM = f"import sys; sys.path[:] = sys.argv[1:]; from {calls.__name__} import main; main()"


class Actions:
    def __init__(self, described: settings.Libvirt, surveyor: Surveyor, state: Path) -> None:
        self._state = str(state.absolute())
        self._described = described
        self._surveyor = surveyor
        self.withdrawn: set[str] = set()  # Domains that we defined, could not start, and undefined. They never were.

    def act(self, action: Action, rows: Tables) -> None:
        if action == "create":
            self._create(*builds.split(rows), builds.shared(rows))
        else:
            self._call(action, rows)

    def _create(self, rows: Tables, build: builds.Build, shared: list[str]) -> None:
        if build.payload:
            raise ActionFailed("a payload is for an `act` script, and libvirt creates this host's VMs")
        fields = row_fields("vms", rows["vms"][0])
        again = fields.pop(AGAIN, "")
        if again and not logbook.never_ran(self._described.uri, name := domain_name(fields["vm"])):
            raise TimeoutError(f"domain {name} has run here, or libvirt's log does not prove that it has not")
        xml, root = "", None
        if again != "start":
            root = root_disks.wanted(rows, build, self._described.root_disks)
            xml = self._definition(rows | {"vms": [make_row("vms", fields)]}, build.template, root, shared)
        is_new = root and root.make(self._qemus_owner())
        self.withdrawn.discard(uuid := as_uuid(fields["vm"]))
        try:
            self._call("create", rows, xml)
        except ActionFailed:
            self.withdrawn.add(uuid)
            if root and is_new:  # No guest has had it.
                with contextlib.suppress(OSError):
                    root.path.unlink()
            raise

    def _call(self, action: Action, rows: Tables, xml: str = "") -> None:
        described = self._described
        call = calls.Call(described.uri, action, rows, described.shutdown_s, Naming.of(described), self._state, xml)
        command = [sys.executable, "-Ic", _PROGRAM, *sys.path]
        try:
            answer = programs.run(command, _CALL_WITHIN_S + call.shutdown_s, msgspec.json.encode(call))
        except programs.ProgramFailed as error:  # libvirt finishes a call whose caller has died.
            raise (TimeoutError if error.started else ActionFailed)(str(error)) from error
        failure, why = msgspec.json.decode(answer, type=tuple[str, str])
        if failure:
            raise calls.FAILURES[failure](why)

    def _definition(self, rows: Tables, name: str, root: root_disks.RootDisk | None, shared: list[str]) -> str:
        template, path = read_template(self._described.templates, name) if name else None, root.path if root else None
        start_events()
        with calls.preparing(), contextlib.closing(login.connect(self._described.uri, read_only=True)) as connection:
            if calls.find(connection, vm := rows["vms"][0][0]):
                raise ActionFailed(f"a domain for VM {vm} exists already")
            if template is not None:
                check_ends(template, calls.definitions(connection))
            wire, volumes = partial(self._wire, connection), self._described.volumes
            engine, secret = _engine(connection), self._secret(rows)
            return domain_xml(rows, engine, wire, volumes, secret, template=template, root_disk=path, shared=shared)

    def _qemus_owner(self) -> tuple[int, int] | None:
        """Returns the user and group as which libvirt runs its guests."""
        with calls.preparing(), contextlib.closing(login.connect(self._described.uri, read_only=True)) as connection:
            label = fromstring(connection.getCapabilities()).findtext("host/secmodel[model='dac']/baselabel", "")
        found = re.fullmatch(r"\+(\d+):\+(\d+)", label)
        return (int(found[1]), int(found[2])) if found else None

    def stock(self) -> Fields:
        """Returns its templates, images and kinds of disk, by which the store chooses a host and judges readiness."""
        kept = self._described.root_disks
        images = _names_in(kept.images if kept else None, *root_disks.FORMATS)
        disks = {"disks_from": " ".join(["root_disks"] * bool(kept) + ["volumes"] * bool(self._described.volumes))}
        templates, faults = _names_in(self._described.templates, "xml"), {}
        for name in templates.split():
            try:
                read_template(self._described.templates, name)
            except ActionFailed as error:
                faults[name] = str(error)
        unusable = {
            "unusable_templates": " ".join(faults)[:1000],
            "unusable_why": next(iter(faults.values()), "")[:500],
        }
        return spread("templates", templates) | spread("images", images) | disks | unusable

    def _secret(self, rows: Tables) -> bytes:
        """Only if a volume's header must be read with it, since libvirt gives out no private one."""
        access = self._described.volumes
        if not (rows.get("attachments") and access and access.user and not access.format):
            return b""
        try:
            return calls.secret(self._described.uri, access.secret)
        except libvirt.libvirtError as error:
            raise formats.unread(f"volume {rows['attachments'][0][0]}", error) from error

    def _wire(self, connection: libvirt.virConnect, network: str) -> Wiring:
        """Never a port of Open vSwitch with no tag, which would carry every tenant's traffic, unless OVN guards it."""
        switch = self._surveyor.switch()
        if vlan := switch.vlan_of(network):
            self._require_neutron_gone()
            return Wiring("openvswitch", *vlan)
        if names := [name for name, carried in self._described.networks.items() if carried == network]:
            running = leases.running_networks(connection)
            name = next((name for name in names if _takes_ports(name, switch, running)), names[0])
            bridge, tag = (name, None) if name in running else vlans.parse(name)
            if switch.is_neutrons(bridge):
                raise ActionFailed(f"`networks` names {bridge}, which carries neutron's networks on VLANs")
            if bridge in switch.bridges:
                return Wiring("openvswitch", bridge, tag or vlans.UNTAGGED)
            if tag:
                raise ActionFailed(f"`networks` names {name}, but Open vSwitch has no bridge {bridge} here")
            libvirts = name if name in running else leases.network_on(connection, name)
            return _on_network(connection, libvirts, switch) if libvirts else Wiring("bridge", name)
        if self._is_under_ovn(switch):
            return Wiring("openvswitch", "br-int")  # OVN drops the traffic of a port until it knows the port's id.
        raise ActionFailed(
            f"neutron has wired no port here to network {network}, and the `networks` table names no bridge for it; "
            "a tagged VLAN goes there as BRIDGE:TAG"
        )

    def _is_under_ovn(self, switch: SwitchView) -> bool:
        ovs = self._described.ovs
        return bool(ovs and (ovs.relay or ovs.southbound) and "br-int" in switch.bridges)

    def networks(self, switch: SwitchView, running: set[str]) -> str:
        """Those that a new VM could be wired to, so that the store prefers a host that will not refuse it."""
        named = self._described.networks
        networks = {network for name, network in named.items() if _takes_ports(name, switch, running)}
        on_vlans = set(filter(switch.vlan_of, {plug.network for plug in switch.plugs if plug.network}))
        words = " ".join(sorted(networks | on_vlans if self._described.neutron_removed else networks - on_vlans))
        return ANY_NETWORK if self._is_under_ovn(switch) or len(words) > MAX_FIELD_BYTES // 8 else words or NO_NETWORK

    def _require_neutron_gone(self) -> None:
        """Only that daemon makes such VLANs. Nothing here shows that no unit or container will start it again."""
        if any(Legacy([_NEUTRON]).survey()):
            raise ActionFailed(
                f"{_NEUTRON} is on this host, and would cut off a port that neutron does not know as soon as it "
                "may act; create the VM through OpenStack, or end that daemon for good"
            )
        if not self._described.neutron_removed:
            raise ActionFailed(
                f"{_NEUTRON} has wired this host, and would cut off a port that neutron does not know if it started "
                "again; create the VM through OpenStack, or remove that daemon for good and set "
                "`neutron_removed = true` in the libvirt source"
            )


def _on_network(connection: libvirt.virConnect, name: str, switch: SwitchView) -> Wiring:
    layout = layout_of(fromstring(connection.networkLookupByName(name).XMLDesc()))
    if layout.tags[""] == vlans.TRUNK:
        raise ActionFailed(f"libvirt's network {name} would give the VM several VLANs; name one as BRIDGE:TAG")
    needs_tag = not (layout.tags[""] or switch.bridges.isdisjoint(layout.devices))
    return Wiring("network", name, vlans.UNTAGGED if needs_tag else None)


def _names_in(folder: str | None, *suffixes: str) -> str:
    names = {path.stem for suffix in suffixes for path in Path(folder).glob(f"*.{suffix}")} if folder else ()
    return " ".join(sorted(name for name in names if re.fullmatch(builds.NAME, name)))


def _takes_ports(name: str, switch: SwitchView, running: set[str]) -> bool:
    """Hosts share one `networks` table, and each may have only some of its bridges and libvirt networks."""
    bridge, _ = vlans.parse(name)
    is_here = bridge in switch.bridges or name in running or os.path.isdir(f"/sys/class/net/{name}/bridge")
    return is_here and not switch.is_neutrons(bridge)


def _engine(connection: libvirt.virConnect) -> str:
    offered = {each.get("type", "") for each in fromstring(connection.getCapabilities()).iterfind("guest/arch/domain")}
    return "kvm" if "kvm" in offered else connection.getType().lower()
