"""The `libvirt` source."""

import time
from collections import Counter
from collections.abc import Collection
from pathlib import Path

import libvirt

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import (
    asked,
    autodestroy,
    departures,
    disks,
    image_cache,
    logbook,
    neighbours,
    networks,
    nova,
    qemu,
)
from rollcall.agent.machines.hypervisor.actions import ACTIONS, Actions
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.agent.machines.hypervisor.folders import MAX_FOLDERS, REBOOT_WITHIN_S, Folders
from rollcall.agent.machines.hypervisor.history import MAX_SIGHTINGS, Trace
from rollcall.agent.machines.hypervisor.kept import Kept
from rollcall.agent.machines.hypervisor.leftovers import Leftovers
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.resizes import Resizes
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings, plug_of
from rollcall.agent.machines.hypervisor.surroundings import Surveyor
from rollcall.agent.machines.hypervisor.template import domain_name
from rollcall.agent.machines.hypervisor.watch import Look, Watch
from rollcall.agent.machines.network import routers
from rollcall.agent.machines.network.service_ports import add_switch
from rollcall.agent.machines.network.witnesses import add_links
from rollcall.agent.machines.source import Reading, Source, fields_of
from rollcall.model.machine import ERASED, RESIZING, UNWITNESSED, Blind
from rollcall.model.made_up import ANY_FILE, FILES
from rollcall.model.signed import Action
from rollcall.model.tables import Tables, make_row, spread

# After the last VM that rested on it. That may have moved to a host which had answered the same roll call already.
_BASE_STAYS_S = 60
_MINUTES = f"{REBOOT_WITHIN_S // 60 + 1} minutes"


class Hypervisor(Source):
    actions = ACTIONS

    def __init__(self, host: str, described: settings.Libvirt, state: Path) -> None:
        self._host = host
        self._leftovers = Leftovers(state)
        self._described = described
        self._naming = Naming.of(described)
        self._surveyor = Surveyor(described)
        self._describer = Describer(host, described.networks, described.metadata)
        self._actions = Actions(described, self._surveyor, state)
        self._folders = Folders()
        self._resizes = Resizes()
        self._renewal = image_cache.Renewal()
        self._kept = Kept(described.networks)
        self._watch: Watch | None = None
        self._previous: dict[str, Tables] | None = None  # By domain UUID.
        self._is_migrating = False  # A migration changes phase without an event.
        # What the events have said stays here until a reading has told it, since the reading may yet fail.
        self._traces: dict[str, Trace] = {}
        self._lost_events = False
        self._bases_until: dict[str, float] = {}
        self._files_until: dict[str, float] = {}

    def stale(self) -> bool:
        return self._is_migrating or (self._watch is not None and self._watch.history.has_news)

    def reread(self) -> None:
        self._surveyor.forget_rules()
        self._resizes.forget()
        routers.reread()
        if watch := self._watch:
            watch.servers.reread()

    def offers(self, action: Action, rows: Tables) -> bool:
        of_no_vm = action == "unplug" and not any(port["vm"] for port in fields_of(rows, "ports"))
        return action in ACTIONS and not of_no_vm

    def check_hold(self, daemons: Collection[int] | None) -> None:
        if not self._described.no_autodestroy:
            autodestroy.check(self._described.uri, daemons, self._described.timeout_s)

    def expect(self, vm: str) -> None:
        logbook.begin(self._described.uri, domain_name(vm))

    def act(self, action: Action, rows: Tables) -> None:
        for vm, *_ in rows.get("vms", ()) if action == "start" else ():
            if self._watch:
                self._watch.expect_start(vm)
        self._actions.act(action, rows)

    def read(self) -> Reading:
        reading = Reading(self._host)
        look = self._look(reading)
        domains = look.domains + self._as_domains(look.strays)
        if any(domain.manager == "nova" for domain in domains):
            self._renewal.tick()
        around = self._surveyor.survey(domains)
        heard = list(neighbours.read(self._described.timeout_s, with_routes=bool(self._described.networks)))
        around.neighbours, around.layouts = neighbours.by_mac(heard), look.layouts
        current: dict[str, Tables] = {}
        for domain in sorted(domains, key=lambda domain: domain.uuid):
            seen = self._describer.describe(domain, around)
            rows = seen.tables
            self._check_addresses(reading, domain, rows)
            for table in seen.about_host.get("unsure", "").split():
                reading.doubt(table, seen.about_host["unsure_why"], seen.unnamed)
            if (port := seen.about_host.get("needs_witness")) and self._described.unlisted_addresses == "blind":
                reading.about_host.setdefault("needs_witness", port)
                reading.say(UNWITNESSED, *seen.about_host[UNWITNESSED].split())
            if domain.manager != "nova" or self._described.unlisted_addresses == "blind":
                reading.say("unfiltered", *seen.about_host.get("unfiltered", "").split())
            current.setdefault(domain.uuid, rows)
            for table in rows:
                reading.tables.setdefault(table, []).extend(rows[table])
        running = (domain.xml for domain in domains if domain.xml is not None)
        reading.queued = [order for each in running for order in asked.orders_in(each, self._host)]
        self._add_departures(reading, around, current)
        departed = {vm: change.why for change in reading.changes for vm, *_ in change.removed.get("vms", ())}
        self._folders.note(domains, departed)
        self._describer.forget_all_but(port for port, *_ in reading.tables.get("ports", ()))
        reading.about_host["ghost_ports"] = " ".join(_ghosts(domains, around))
        reading.about_host |= spread("bases", " ".join(self._bases(domains)))
        reading.about_host |= spread(FILES, " ".join(self._files(domains)))
        reading.about_host["creates_on"] = self._actions.networks(around.switch, look.networks)
        reading.about_host |= self._actions.stock()
        cards = {nic.device for domain in domains for nic in domain.nics}
        leased = networks.dhcp_ranges(self._described.networks, look.layouts, cards)
        reading.about_host |= spread("dhcp_ranges", " ".join(leased))
        reading.say("unseen", "vcpus", "ram_mb")  # It cannot tell how much of them the site sells.
        reading.say("omits", "deletions")  # It sees a domain undefined, which some clouds do at every stop.
        reading.about_host["migrations"] = "overlap"  # The destination has the domain before this host loses it.
        reading.about_host["starts"] = "last"  # A domain is defined with all its devices, and only then started.
        add_switch(reading, around.switch, self._described.timeout_s, reads_guests=True)
        self._kept.hold(reading, around, look.kept, heard)
        add_links(reading, "migration", (domain.destination for domain in domains))
        has_bindings = any(port in around.bindings for port, *_ in reading.tables.get("ports", ()))
        if around.hidden_ports and (has_bindings or any(domain.manager == "nova" for domain in domains)):
            reading.doubt("ports", around.hidden_ports)
        for pid in qemu.unwatched()[:1]:
            _doubt_guests(reading, f"Process {pid} runs a guest in a container that has no agent. Give it one.")
        reading.lost_events |= self._lost_events
        if reading.lost_events:
            self._folders.lost_events()
        self._previous, self._traces, self._lost_events = current, {}, False
        self._is_migrating = any(domain.is_active and domain.power.startswith("migrating") for domain in domains)
        return reading

    def _as_domains(self, strays: list[qemu.Guest]) -> list[Domain]:
        """Two that were started alike would have the same rows, and so read as one."""
        domains = {guest.pid: self._naming.mark(qemu.as_domain(guest, self._host)) for guest in strays}
        copies = Counter(domain.uuid for domain in domains.values())
        for pid, domain in domains.items():
            if copies[domain.uuid] > 1:
                domain.fields["launcher"] += f" (process {pid})"
        return list(domains.values())

    def _bases(self, domains: list[Domain]) -> list[str]:
        """The ids that the templates and other nameless images may have, if any is a volume."""
        now = time.monotonic()
        self._bases_until = {id: until for id, until in self._bases_until.items() if now < until}
        with disks.one_mount_table():
            for domain in domains:
                self._bases_until |= dict.fromkeys(self._naming.possible_volumes(domain), now + _BASE_STAYS_S)
        return sorted(self._bases_until)

    def _files(self, domains: list[Domain]) -> list[str]:
        """Returns the names of the files that its guests have, or have had as lately as a base counts."""
        now = time.monotonic()
        self._files_until = {name: until for name, until in self._files_until.items() if now < until}
        for domain in domains:
            own = (*domain.disks, *(domain.dormant or ()), *domain.further_disks)
            names = (*disks.file_names(own, domain.manager == "nova"), *domain.linked_names)
            self._files_until |= dict.fromkeys(names, now + _BASE_STAYS_S)
        found = sorted(self._files_until)
        self._files_until.pop(ANY_FILE, None)  # It ends as soon as each link has been followed.
        return found

    def add_unfinished(self, reading: Reading, free: Collection[str], held: Collection[str]) -> None:
        if self._watch and not free:
            self._watch.shutdowns.no_daemon_runs()
        if nova.DAEMON in free and not held:
            self._resizes.forget()
            return
        views = nova.views()
        reading.about_host |= {"compute_id": views[0].compute_id(), "message_bus": views[0].message_bus}
        resizing = {vm for view in views for vm in self._resizes.vms(view, self._folders.roots_of(view))}
        reading.about_host |= spread(RESIZING, " ".join(sorted(resizing)))
        erased = set.intersection(*(self._resizes.erased(view, self._folders.of_stopped) for view in views))
        reading.about_host |= spread(ERASED, " ".join(sorted(erased)))
        if folder := next((folder for view in views for folder in self._folders.without_domain(view)), None):
            why = (
                f"VM {folder.name} has a folder but no domain, as in a hard reboot. Let nova run until it has "
                f"finished, and hold it again. If nova has left {folder} behind, move it away. If it is another "
                f"host's, let nova run for {_MINUTES}."
            )
        elif nova.DAEMON in held and any(map(self._folders.may_miss_one, views)):
            why = (
                "nova may have been held in a hard reboot that this agent did not see begin, and no folder shows which "
                f"VMs are this host's. Kill nova with SIGKILL, let a new one run for {_MINUTES} with this agent, and "
                "hold it again."
            )
        elif not (why := self._add_shared_folders(reading, views)):
            return
        _doubt_guests(reading, why)

    def _add_shared_folders(self, reading: Reading, views: list[nova.View]) -> str:
        """nova may have died in a hard reboot. Only the store can tell which of these VMs no host has.
        Returns why they cannot be listed, if so."""
        try:
            marks = {mark for view in filter(self._folders.may_miss_one, views) for mark in self._folders.shared(view)}
        except OSError as error:
            return f"nova may have died in a hard reboot, and its folders cannot be listed: {error}."
        if len(marks) > MAX_FOLDERS:
            return (
                f"nova may have died in a hard reboot, and has over {MAX_FOLDERS:,} folders. Let it run for {_MINUTES}."
            )
        reading.about_host |= spread("folders", " ".join(sorted(marks)))
        return ""

    def _look(self, reading: Reading) -> Look:
        try:
            if self._watch and not self._watch.is_alive():
                self._disconnect()
            if self._watch is None:
                self._watch = Watch(self._described.uri, self._leftovers, self._naming)
                self._lost_events |= self._previous is not None
            reading.about_host |= self._watch.about_host
            look = self._watch.look()
            reading.rereading += self._watch.servers.outdated
        except libvirt.libvirtError as error:
            self._disconnect()
            raise Blind(f"libvirt at {self._described.uri}: {error}") from error
        self._lost_events |= look.lost_events
        for uuid, trace in look.traces.items():
            trace.sightings[:0] = self._traces.get(uuid, Trace()).sightings
            self._traces[uuid] = trace
        if sum(1 + len(trace.sightings) for trace in self._traces.values()) > MAX_SIGHTINGS:
            self._traces, self._lost_events = look.traces, True
            for trace in look.traces.values():
                trace.sightings.clear()
        return look

    def _disconnect(self) -> None:
        watch, self._watch = self._watch, None
        if watch:
            watch.close()

    def _check_addresses(self, reading: Reading, domain: Domain, rows: Tables) -> None:
        """A cloud's port has an address. If nothing here names it, this host cannot vouch that any address is free."""
        if domain.manager != "nova" or self._described.unlisted_addresses == "witnessed":
            return
        for port in fields_of(rows, "ports"):
            if "addresses" in port:
                why = (
                    f"neither nova's metadata nor the switch gives the addresses of port {port['port']} of VM "
                    f"{domain.vm}; if a dnsmasq or OVN agent lists every address of its network, set "
                    'unlisted_addresses = "witnessed"'
                )
                if "trunk_parent" not in port:
                    raise Blind(why)
                reading.doubt("ips", why)

    def _add_departures(self, reading: Reading, around: Surroundings, now: dict[str, Tables]) -> None:
        previous = self._previous or {}
        # One that left while we were blind, or between two connections, has no trace.
        untraced = {uuid: Trace(running=True) for uuid in previous if uuid not in now}
        for uuid, trace in (untraced | self._traces).items():
            before = previous.get(uuid, {})
            if uuid in self._actions.withdrawn and not before:
                continue
            between = [self._describer.describe(sighting, around).tables for sighting in trace.sightings]
            if not (before or between or uuid in now):
                # It came and went before its XML could be read, so its addresses are not known.
                reading.lost_events = True
                between = [{"vms": [make_row("vms", {"vm": uuid, "host": self._host})]}]
            was_leaving = any(vm["power"] == "migrating-out" for vm in fields_of(before, "vms"))
            why = "migrated" if trace.running and was_leaving else trace.why
            if uuid not in now and self._watch:
                has_agent = any("guest_agent" in vm for vm in fields_of(before, "vms"))
                if (
                    (cause := self._watch.shutdowns.cause(uuid, has_agent))
                    and before
                    and not (why or trace.was_undefined)
                ):
                    reading.changes.append(ending := departures.ending(before, cause))
                    before = before | ending.added
                self._watch.shutdowns.forget(uuid)
            reading.changes += departures.changes(before, between, now.get(uuid), why, trace.destination)


def _doubt_guests(reading: Reading, why: str) -> None:
    for table in ("vms", "ports", "ips", "attachments"):
        reading.doubt(table, why)


def _ghosts(domains: list[Domain], around: Surroundings) -> list[str]:
    """Switch ports of VMs that are not here. A nova-compute with a stale database makes these."""
    real = {plug.name for domain in domains for nic in domain.nics if (plug := plug_of(domain, nic, around.switch))}
    return sorted(plug.port for plug in around.switch.plugs if plug.port and plug.vm and plug.name not in real)
