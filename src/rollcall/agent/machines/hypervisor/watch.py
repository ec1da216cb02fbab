"""A read-only connection to libvirt, which listens for events and checks each listing against QEMU."""

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from xml.etree.ElementTree import ParseError, fromstring

import libvirt

from rollcall.agent.machines.hypervisor import calls, home, leases, logbook, login, overlays, qemu
from rollcall.agent.machines.hypervisor.balloons import Balloons
from rollcall.agent.machines.hypervisor.definitions import xml_of
from rollcall.agent.machines.hypervisor.disks import one_mount_table
from rollcall.agent.machines.hypervisor.domain import Domain, parse
from rollcall.agent.machines.hypervisor.file_servers import FileServers
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.history import History, Trace
from rollcall.agent.machines.hypervisor.jobs import Jobs
from rollcall.agent.machines.hypervisor.leftovers import Leftovers
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.networks import Layout
from rollcall.agent.machines.hypervisor.shutdowns import Shutdowns
from rollcall.agent.machines.source import Fields
from rollcall.model.ids import as_uuid
from rollcall.model.machine import STOPPED_BY, UNSTARTED, Blind

_AGREE_WITHIN_S = 2  # A domain that starts or ends during a look makes libvirt, its events and QEMU differ briefly.
_KEEPALIVE = (2, 2)  # Seconds and tries, after which a call to a hung daemon fails.
_PAUSED_BY_MIGRATION = (
    libvirt.VIR_DOMAIN_PAUSED_MIGRATION,
    libvirt.VIR_DOMAIN_PAUSED_POSTCOPY,
    libvirt.VIR_DOMAIN_PAUSED_POSTCOPY_FAILED,
)
_STARTING = (libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_STARTING_UP)
_AFTER_A_STREAM = (libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION)
_MIGRATED = (libvirt.VIR_DOMAIN_SHUTOFF, libvirt.VIR_DOMAIN_SHUTOFF_MIGRATED)
_FORGOTTEN = (libvirt.VIR_DOMAIN_SHUTOFF, libvirt.VIR_DOMAIN_SHUTOFF_UNKNOWN)  # As after libvirtd's restart.
_FAILED = (libvirt.VIR_DOMAIN_SHUTOFF, libvirt.VIR_DOMAIN_SHUTOFF_FAILED)
_RUNNING = (libvirt.VIR_DOMAIN_RUNNING, libvirt.VIR_DOMAIN_BLOCKED, libvirt.VIR_DOMAIN_SHUTDOWN)


@functools.cache
def start_events() -> None:
    """Once for the process, and before any connection is opened."""

    def loop() -> None:
        while True:
            libvirt.virEventRunDefaultImpl()

    libvirt.registerErrorHandler(lambda *_: None, None)  # Errors are raised too. Without this, they are also printed.
    libvirt.virEventRegisterDefaultImpl()
    threading.Thread(target=loop, name="libvirt-events", daemon=True).start()


@dataclass
class Look:
    domains: list[Domain]
    strays: list[qemu.Guest]  # Started without libvirt.
    traces: dict[str, Trace]  # Of the domains that are here, and of those that have gone.
    lost_events: bool
    kept: dict[str, dict[str, str]]  # By device and by libvirt network: see `leases.kept_addresses`.
    networks: set[str]  # libvirt's own, if they run.
    layouts: dict[str, Layout]  # Of all of libvirt's networks.


class Watch:
    """Good for one connection. Events are missed between two."""

    def __init__(self, uri: str, leftovers: Leftovers, naming: Naming | None = None) -> None:
        start_events()
        self._uri, self._leftovers = uri, leftovers
        self._naming, self.servers = naming or Naming(), FileServers()
        self.history = History()
        self._jobs, self._balloons = Jobs(), Balloons()
        self._powers: dict[str, str] = {}  # At the last listing.
        self._open: dict[str, set[str]] = {}  # By domain: the images that only its process showed, at the last look.
        self._connection = connection = login.connect(uri, read_only=True)
        home.follow(uri)
        self.shutdowns = Shutdowns(uri, _KEEPALIVE)
        self._callbacks: list[int] = []
        try:
            self._runs_qemu = connection.getType() == "QEMU"
            if self._runs_qemu:
                connection.setKeepAlive(*_KEEPALIVE)
            self._listen()
            _, ram_mb, cpus, *_ = connection.getInfo()
            self.about_host: Fields = {"vcpus": str(cpus), "ram_mb": str(ram_mb), "node": connection.getHostname()}
        except libvirt.libvirtError:
            self.close()
            raise

    def expect_start(self, vm: str) -> None:
        with calls.preparing():
            if calls.was_transient(self._connection, vm):
                self.history.lent(as_uuid(vm))

    def is_alive(self) -> bool:
        return bool(self._connection.isAlive())

    def close(self) -> None:
        self.servers.close()
        self.shutdowns.close()
        for callback in self._callbacks:
            with contextlib.suppress(libvirt.libvirtError):
                self._connection.domainEventDeregisterAny(callback)
        with contextlib.suppress(libvirt.libvirtError):
            self._connection.close()

    def look(self) -> Look:
        self.servers.begin_look()
        return self._look(self.servers)

    def _look(self, servers: FileServers) -> Look:
        tries, deadline = 0, time.monotonic() + _AGREE_WITHIN_S
        while True:
            tries += 1
            known = self.history.mark()
            before = qemu.running()
            with one_mount_table():
                domains, starting = self._list({guest.uuid: guest for guest in before}, servers)
            after = qemu.running()
            gone = known - {domain.uuid for domain in domains}
            disagreement = self._compare(domains, starting, before, after)
            unexplained = self.history.unexplained(gone)
            if not (disagreement or unexplained) or (tries > 1 and time.monotonic() > deadline):
                break
            time.sleep(0.05)
        if disagreement:
            raise Blind(disagreement)
        kept, networks = leases.kept_addresses(self._connection), leases.running_networks(self._connection)
        layouts = leases.layouts(self._connection)
        self._leftovers.keep({domain.uuid for domain in domains if "leftover" in domain.fields})
        self._open = {domain.uuid: _only_open(domain) for domain in domains}
        traces, overflowed = self.history.settle(domains, gone)
        strays = [guest for guest in after if not guest.is_libvirts]
        return Look(domains, strays, traces, unexplained or overflowed, kept, networks, layouts)

    def _compare(
        self, domains: list[Domain], starting: set[str], before: list[qemu.Guest], after: list[qemu.Guest]
    ) -> str:
        active = {domain.uuid for domain in domains if domain.is_active}
        for guest in after:
            if guest.is_libvirts and guest.uuid not in active:
                return f"QEMU process {guest.pid} runs domain {guest.uuid}, which libvirt does not list as running"
        missing = active - starting - {guest.uuid for guest in before + after}
        if missing and self._runs_qemu:
            return f"libvirt lists domain {min(missing)} as running, but no QEMU process for it can be seen here"
        return ""

    def _list(self, guests: Mapping[str, qemu.Guest], servers: FileServers) -> tuple[list[Domain], set[str]]:
        """The domains, and which of them may have no process yet."""
        domains, starting, filters = [], set(), Filters(self._filter_xml)
        for handle in self._connection.listAllDomains():
            try:
                state = tuple(handle.state())
                if state[0] == libvirt.VIR_DOMAIN_SHUTOFF and not handle.isPersistent():
                    continue  # A transient domain, just before it starts or just after it ends.
                self.history.listed(handle.UUIDString(), bool(handle.isPersistent()))
                guest = guests.get(handle.UUIDString())
                power, is_leftover = self._power(handle, state, guest), self._is_leftover(handle, state)
                read = functools.partial(_read, handle, power, is_leftover, servers, self._naming)
                domain = self._naming.mark(self._with_images(handle, state, guest, read))
                self._balloons.mark(handle, domain)
                for nic in domain.nics + domain.next_nics:
                    nic.is_filtered = filters.checks_addresses(nic.filter)
                    nic.is_filtered_v6 = filters.checks_ipv6(nic.filter)
                if domain.created and state in (_FORGOTTEN, _FAILED) and logbook.never_ran(self._uri, handle.name()):
                    domain.created["vms"][0][UNSTARTED] = "true"
                domain.destination = guest.destination() if guest and domain.power == "migrating-out" else ""
                if domain.power == "stopped":
                    domain.fields[STOPPED_BY] = self.shutdowns.cause(domain.uuid, "guest_agent" in domain.fields)
                domains.append(domain)
            except libvirt.libvirtError as error:
                if error.get_error_code() != libvirt.VIR_ERR_NO_DOMAIN:
                    raise
            else:
                if state == _STARTING:
                    starting.add(handle.UUIDString())
        self._powers = {domain.uuid: domain.power for domain in domains if domain.is_active}
        self._balloons.keep(self._powers)
        return domains, starting

    def _with_images(
        self,
        handle: libvirt.virDomain,
        state: tuple[int, ...],
        guest: qemu.Guest | None,
        read: Callable[[bool], Domain],
    ) -> Domain:
        """Only a QEMU that is neither starting nor exiting shows what is behind its disks. Otherwise headers must."""
        is_steady = (
            state != _STARTING and state[0] != libvirt.VIR_DOMAIN_SHUTDOWN and bool(guest or not self._runs_qemu)
        )
        domain = read(is_steady)
        if not (guest and domain.is_active):
            return domain
        files = guest.open_files()
        # A QEMU that gets a signal may close a file before libvirt has heard of its end.
        has_all = files is not None and files.keys() >= self._open.get(domain.uuid, set())
        if is_steady and not (has_all and tuple(handle.state()) == state):
            domain = read(False)
        domain.further_disks += list(overlays.open_images(files or {}, domain.disks + domain.further_disks))
        return domain

    def _filter_xml(self, name: str) -> str:
        with contextlib.suppress(libvirt.libvirtError):
            return str(self._connection.nwfilterLookupByName(name).XMLDesc())
        return ""

    def _is_leftover(self, handle: libvirt.virDomain, state: tuple[int, ...]) -> bool:
        """The note may be out of date: the VM can have come back while no agent ran."""
        if state == _FORGOTTEN and handle.UUIDString() in self._leftovers:
            return logbook.last_run(handle.name()) in (None, "migrated")
        return state == _MIGRATED

    def _power(self, handle: libvirt.virDomain, state: tuple[int, ...], guest: qemu.Guest | None) -> str:
        phase, reason = state
        is_paused = phase == libvirt.VIR_DOMAIN_PAUSED
        if phase == libvirt.VIR_DOMAIN_SHUTOFF:
            return "stopped"
        if is_paused and reason == libvirt.VIR_DOMAIN_PAUSED_STARTING_UP:
            # Asking for its job would wait until the start is over.
            is_incoming = guest.option("incoming") if guest else not handle.isPersistent()
            return "migrating-in" if is_incoming else "paused"
        direction = self._jobs.direction(handle)
        if direction is None:  # A migration that was under way still is, and a new one shows by its connection.
            last = self._powers.get(handle.UUIDString(), "")
            direction = "migrating-out" if guest and guest.destination() else last if "migrating" in last else ""
        if direction:
            return direction
        if state == _AFTER_A_STREAM and guest and guest.option("incoming") and logbook.has_stayed(handle.name()):
            return "paused"  # It was restored, or has arrived, and was not resumed.
        if is_paused and reason in _PAUSED_BY_MIGRATION:  # The job is over or was lost, and neither side runs.
            return "migrating-out" if handle.isPersistent() else "migrating-in"
        return "running" if phase in _RUNNING else "paused"

    def _listen(self) -> None:
        listeners = {
            libvirt.VIR_DOMAIN_EVENT_ID_LIFECYCLE: self._on_lifecycle,
            libvirt.VIR_DOMAIN_EVENT_ID_DEVICE_ADDED: self._on_change,
            libvirt.VIR_DOMAIN_EVENT_ID_DEVICE_REMOVED: self._on_change,
            libvirt.VIR_DOMAIN_EVENT_ID_METADATA_CHANGE: self._on_change,
            libvirt.VIR_DOMAIN_EVENT_ID_MIGRATION_ITERATION: self._on_iteration,
        }
        for event, listener in listeners.items():
            self._callbacks.append(self._connection.domainEventRegisterAny(None, event, listener, None))

    def _on_lifecycle(self, connection: object, handle: libvirt.virDomain, event: int, detail: int, _: object) -> None:
        uuid = handle.UUIDString()
        if (event, detail) == (libvirt.VIR_DOMAIN_EVENT_STOPPED, libvirt.VIR_DOMAIN_EVENT_STOPPED_DESTROYED):
            self.history.destroyed(uuid)
        elif event == libvirt.VIR_DOMAIN_EVENT_STOPPED:
            self.history.stopped(uuid, "migrated" if detail == libvirt.VIR_DOMAIN_EVENT_STOPPED_MIGRATED else "")
        elif event == libvirt.VIR_DOMAIN_EVENT_UNDEFINED:
            self.history.undefined(uuid)
            self._leftovers.forget(uuid)
        else:
            if event == libvirt.VIR_DOMAIN_EVENT_STARTED:
                self.history.started(uuid)
            elif event == libvirt.VIR_DOMAIN_EVENT_DEFINED:
                self.history.defined(uuid)
            self._on_change(connection, handle)

    def _on_iteration(self, _: object, handle: libvirt.virDomain, iteration: int, *details: object) -> None:
        """A migration may be over before the next scan, and its connection with it."""
        if iteration == 1:
            uuid = handle.UUIDString()
            self.history.leaving(uuid, next((each.destination() for each in qemu.running() if each.uuid == uuid), ""))

    def _on_change(self, _: object, handle: libvirt.virDomain, *details: object) -> None:
        """Read the XML at once: by the next scan the domain, or the device, may have gone again."""
        self.history.touched(handle.UUIDString())
        with contextlib.suppress(libvirt.libvirtError):
            self.history.touched(handle.UUIDString(), self._naming.mark(parse(xml_of(handle), "running")))


def _read(
    handle: libvirt.virDomain, power: str, is_leftover: bool, servers: FileServers, naming: Naming, is_steady: bool
) -> Domain:
    domain = parse(xml_of(handle), power)
    if is_leftover:
        # The guest runs elsewhere. Called stopped, it would read as at home here if its new host were silent.
        domain.power, domain.fields["leftover"] = "migrating-out", "true"
    if domain.power == "stopped" and handle.hasManagedSaveImage():
        domain.fields["saved"] = "true"
    if domain.power == "stopped" and handle.autostart():
        domain.fields["starts_at_boot"] = "true"
    if domain.has_another_definition:
        with contextlib.suppress(OSError, ParseError, libvirt.libvirtError):  # The rows then say that it is unsure.
            saved = _before_rescue(domain) if domain.fields["rescued"] else handle.managedSaveGetXMLDesc()
            definition = parse(saved, "")
            domain.dormant = definition.disks
            domain.further_disks += definition.further_disks
            domain.next_nics += definition.nics
    if domain.is_active and handle.isPersistent():
        domain.add_next_boot(parse(xml_of(handle, at_next_boot=True), ""))
    unopened = [disk for disk in domain.further_disks if disk.role == "next-boot"] + (domain.dormant or [])
    for disk in domain.disks + unopened:
        disk.folder = _folder_of(handle.connect(), disk.pool) if disk.pool else ""
    domain.is_steady = is_steady
    naming.mark(domain)
    if not domain.has_disks_open:
        unopened += domain.disks
    bases = list(overlays.bases(unopened, servers))
    domain.further_disks += bases
    domain.linked_names = set() if is_leftover else set(overlays.linked_names(unopened + bases, servers))
    domain.further_disks += list(overlays.other_names(domain.disks + domain.further_disks + (domain.dormant or [])))
    if domain.manager != "nova":
        domain.leases = leases.of(handle, domain)
        domain.further_disks += () if is_leftover else overlays.unmounted(unopened)
    return domain


def _only_open(domain: Domain) -> set[str]:
    return {disk.source for disk in domain.further_disks if disk.is_open}


def _folder_of(connection: libvirt.virConnect, pool: str) -> str:
    """Empty if the pool cannot be read, or its volumes are no files."""
    with contextlib.suppress(libvirt.libvirtError):
        root = fromstring(connection.storagePoolLookupByName(pool).XMLDesc())
        if root.get("type") in ("dir", "fs", "netfs"):
            return root.findtext("target/path", "")
    return ""


def _before_rescue(domain: Domain) -> str:
    """Nova defines a rescued VM without its volumes, and keeps the true definition in the VM's folder."""
    rescue = next(disk for disk in domain.disks if disk.name.endswith("disk.rescue"))
    neighbour = rescue.source if rescue.protocol == "file" else domain.console_log
    folder = Path(neighbour).parent if neighbour else Path("/var/lib/nova/instances", domain.uuid)
    return Path(home.path(folder), "unrescue.xml").read_text("utf-8")
