"""The calls that change a domain. This module runs as a program of its own.

libvirt finishes a call whose caller has died. So the caller is a process that outlives the agent, and that the next
agent waits for. `ActionFailed` is raised only while nothing has been changed. No action removes or writes to a disk.
"""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from xml.etree.ElementTree import Element, SubElement, fromstring, tostring

import libvirt
import msgspec

from rollcall.agent.machines.hypervisor import asked, deleted, dhcp, home, hot_plugged, logbook, login, overlays
from rollcall.agent.machines.hypervisor.disks import Disk
from rollcall.agent.machines.hypervisor.domain import UNPLUGGED_NAMESPACE, Nic, parse
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.source import Fields, fields_of
from rollcall.model.actions import ON_LINKS
from rollcall.model.ids import as_uuid, mac_for
from rollcall.model.machine import ActionFailed, Blind, HalfDone, Queued
from rollcall.model.made_up import MADE_UP
from rollcall.model.signed import Action
from rollcall.model.tables import Tables

FAILURES: dict[str, type[Exception]] = {
    "failed": ActionFailed,
    "half done": HalfDone,
    "pending": TimeoutError,
    "broke off": RuntimeError,
}
# What these actions do last, which no scan shows.
_UNSAVED: dict[str, str] = {
    "start": "the VM's autostart may still be off, or the definition that its stop made may remain",
    **dict.fromkeys((*ON_LINKS, "detach", "unplug"), "the VM's saved definition may be as it was"),
}
_UNPLUG_WITHIN_S = 5  # libvirt has by then waited as long itself.
_RETURN_WITHIN_S = 3000  # For a libvirtd that restarts in the middle of a create. The host is blind until then anyway.
_SETTLE_WITHIN_S = 20
_STARTING = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_STARTING_UP]
_UNDEFINE = (
    libvirt.VIR_DOMAIN_UNDEFINE_MANAGED_SAVE
    | libvirt.VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA
    | libvirt.VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA
    | libvirt.VIR_DOMAIN_UNDEFINE_KEEP_NVRAM
)
_KEEP_TPM, _KEEPS_TPM_SINCE = 1 << 6, 8_009_000  # Bindings that were built on an older libvirt lack the flag's name.
_AUTOSTART_NAMESPACE = "urn:rollcall:autostart:1"  # Of the note that a stop has switched autostart off.
_TRANSIENT_NAMESPACE = "urn:rollcall:transient:1"  # Of the note that only a stop has given it a definition.
# As it would be defined. Without this, a card on a libvirt network shows as one on that network's bridge.
_AS_DEFINED = libvirt.VIR_DOMAIN_XML_MIGRATABLE | libvirt.VIR_DOMAIN_XML_SECURE
_DEFINITIONS = (0, libvirt.VIR_DOMAIN_XML_INACTIVE)  # The running one, and the one that it will next start with.


@contextlib.contextmanager
def preparing() -> Iterator[None]:
    """For steps that only read, so that their failure is certain to have changed nothing."""
    try:
        yield
    except (libvirt.libvirtError, Blind) as error:
        raise ActionFailed(str(error)) from error


def definitions(connection: libvirt.virConnect) -> Iterator[str]:
    for handle in connection.listAllDomains():
        yield from map(handle.XMLDesc, _DEFINITIONS)


class Call(msgspec.Struct):
    uri: str
    action: Action
    rows: Tables
    shutdown_s: float
    naming: Naming
    state: str  # The agent's folder.
    xml: str = ""  # Of the domain to create. Empty: it is defined, and has only to be started.


def main() -> None:
    """Reads a `Call`. Prints the kind of failure, if any, and its text."""
    libvirt.registerErrorHandler(lambda *_: None, None)
    answer = "", ""
    try:
        _carry_out(msgspec.json.decode(sys.stdin.buffer.read(), type=Call))
    except Exception as error:
        answer = next((name for name, kind in FAILURES.items() if isinstance(error, kind)), "broke off"), str(error)
    sys.stdout.buffer.write(msgspec.json.encode(answer))


def secret(uri: str, uuid: str) -> bytes:
    """It changes nothing, so the agent calls it itself. But libvirt gives no secret to a read-only connection."""
    with contextlib.closing(login.connect(uri)) as connection:
        return bytes(connection.secretLookupByUUIDString(uuid).value())


def _carry_out(call: Call) -> None:
    action, rows = call.action, call.rows
    with preparing():
        connection = login.connect(call.uri)
    home.follow(call.uri)
    with contextlib.closing(connection), _outlasting(connection, action):
        if action == "create":
            _create(connection, call)
        elif action == "detach":
            for detach in [
                _detaching(connection, attachment, call.naming) for attachment in fields_of(rows, "attachments")
            ]:
                detach(Queued(action, rows))
        elif action == "unplug":
            for unplug in [_unplugging(connection, port) for port in fields_of(rows, "ports")]:
                unplug(Queued(action, rows))
        elif action in ON_LINKS:
            for port in fields_of(rows, "ports"):
                _set_link(_existing(connection, port["vm"]), port, down=action == "link-down")
        elif action in ("start", "reboot"):
            for vm, *_ in rows.get("vms", ()):
                (_start if action == "start" else _reboot)(_existing(connection, vm))
        else:
            end = partial(_stop, call.shutdown_s) if action == "stop" else partial(_delete, Path(call.state))
            for vm, *_ in rows.get("vms", ()):
                end(_existing(connection, vm))


@contextlib.contextmanager
def _outlasting(connection: libvirt.virConnect, action: Action) -> Iterator[None]:
    """What libvirt had asked of a guest may be granted after libvirt has gone."""
    try:
        yield
    except libvirt.libvirtError as error:
        if connection.isAlive():
            raise
        why = f"libvirt went away in the middle of the call: {error}"
        raise (HalfDone(f"{_UNSAVED[action]}, since {why}") if action in _UNSAVED else TimeoutError(why)) from error


@contextlib.contextmanager
def _saving(action: Action) -> Iterator[None]:
    """For what follows the change that a scan shows."""
    try:
        yield
    except libvirt.libvirtError as error:
        raise HalfDone(f"{_UNSAVED[action]}: {error}") from error


def _create(connection: libvirt.virConnect, call: Call) -> None:
    vm = call.rows["vms"][0][0]
    defined = None if call.xml else _existing(connection, vm)
    domain = parse(defined.XMLDesc() if defined else call.xml, "")
    try:
        if not defined:
            dhcp.reserve(connection, domain)
            _check_size(defined := connection.defineXML(call.xml), fields_of(call.rows, "vms")[0])
        defined.create()
    except (libvirt.libvirtError, ActionFailed) as error:
        with contextlib.closing(_reconnect(call.uri)) as again:
            if handle := find(again, vm):
                # A new libvirtd lists a half-started guest as active until it has ended it, or found it running.
                _wait_until(lambda: handle.state() != _STARTING, _SETTLE_WITHIN_S)
                if handle.isActive():
                    raise
                handle.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_NVRAM * ("<nvram" in handle.XMLDesc()))
            dhcp.release(again, domain)
        raise ActionFailed(f"libvirt could not start VM {vm}: {error}") from error
    logbook.sync(domain.fields["domain"])


def _check_size(handle: libvirt.virDomain, ordered: Fields) -> None:
    """Parts of a template, such as NUMA cells, overrule the size that was asked for."""
    fields = parse(handle.XMLDesc(), "").fields
    for name in ("vcpus", "ram_mb"):
        if fields[name] != ordered[name]:
            raise ActionFailed(f"its template makes its {name} {fields[name]}, and not {ordered[name]}")


def _reconnect(uri: str) -> libvirt.virConnect:
    deadline = time.monotonic() + _RETURN_WITHIN_S
    while time.monotonic() < deadline:
        with contextlib.suppress(libvirt.libvirtError):
            return login.connect(uri)
        time.sleep(0.2)
    return login.connect(uri)


def _start(handle: libvirt.virDomain) -> None:
    with preparing():
        if handle.hasManagedSaveImage():
            raise ActionFailed("the VM is suspended, and its memory may be older than its disks")
    try:
        handle.create()
    except libvirt.libvirtError as error:
        if handle.isActive():  # This fails too if libvirt has gone away.
            raise
        raise ActionFailed(f"libvirt could not start it: {error}") from error
    with _saving("start"):
        if _has_note(handle, _AUTOSTART_NAMESPACE):
            handle.setAutostart(True)
            _set_note(handle, "autostart", _AUTOSTART_NAMESPACE, None)
        if _has_note(handle, _TRANSIENT_NAMESPACE):
            keep_tpm = _KEEP_TPM * (handle.connect().getLibVersion() >= _KEEPS_TPM_SINCE)
            handle.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | keep_tpm)
            _set_note(handle, "transient", _TRANSIENT_NAMESPACE, None)


def was_transient(connection: libvirt.virConnect, vm: str) -> bool:
    """Returns whether its start will remove its definition."""
    return bool((handle := find(connection, vm)) and _has_note(handle, _TRANSIENT_NAMESPACE))


def _has_note(handle: libvirt.virDomain, namespace: str) -> bool:
    return fromstring(handle.XMLDesc()).find(f"metadata/{{{namespace}}}*") is not None


def _reboot(handle: libvirt.virDomain) -> None:
    """Resets the guest. Its QEMU stays, with its disks and cards, so this works on a guest that hangs."""
    with preparing():
        if handle.state()[0] != libvirt.VIR_DOMAIN_RUNNING:
            raise ActionFailed("the VM does not run")
        if fromstring(handle.XMLDesc()).findtext("on_reboot", "restart") != "restart":
            raise ActionFailed("its domain's `on_reboot` is not `restart`, so a reset could stop it")
    handle.reset()


def _set_link(handle: libvirt.virDomain, port: Fields, *, down: bool) -> None:
    """It needs no consent of the guest's. The saved definition gets it too, so that it outlasts a restart."""
    is_it = _test_for_card(handle, port, port["mac"] or mac_for(port["port"]))
    if not handle.isActive() and handle.hasManagedSaveImage():
        raise ActionFailed("the VM is suspended, and would resume with its link as it was; resume it first")
    live, saved = (_interface_xml(is_it, handle.XMLDesc(flags)) for flags in _DEFINITIONS)
    if not live or port.get("trunk_parent"):
        raise ActionFailed(f"no card of the VM is port {port['port']} and nothing else")
    for xml, flags in (
        (handle.isActive() and live, libvirt.VIR_DOMAIN_AFFECT_LIVE),
        (handle.isPersistent() and saved, libvirt.VIR_DOMAIN_AFFECT_CONFIG),
    ):
        if xml:
            card = fromstring(xml)
            card[:] = [each for each in card if each.tag != "link"]
            for source in card.iterfind("source[@network][@bridge]"):
                if _is_still_on(handle.connect(), source):  # Or libvirt would move it to the bare bridge.
                    card.set("type", "network")
                    del source.attrib["bridge"]
            if down:
                SubElement(card, "link", state="down")
            with _saving("link-down") if flags == libvirt.VIR_DOMAIN_AFFECT_CONFIG else contextlib.nullcontext():
                handle.updateDeviceFlags(tostring(card, encoding="unicode"), flags)


def _is_still_on(connection: libvirt.virConnect, source: Element) -> bool:
    """Whether a card's network would put it on the same bridge again."""
    with contextlib.suppress(libvirt.libvirtError):
        network = connection.networkLookupByName(source.attrib["network"])
        return bool(network.isActive() and network.bridgeName() == source.get("bridge"))
    return False


def _stop(shutdown_s: float, handle: libvirt.virDomain) -> None:
    if handle.isActive() and handle.isPersistent():
        with preparing():  # At worst it has saved what the guest has anyway.
            saved = handle.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE | libvirt.VIR_DOMAIN_XML_SECURE)
            if (whole := hot_plugged.added_to(saved, handle.XMLDesc(_AS_DEFINED), handle.XMLDesc())) != saved:
                handle.connect().defineXML(whole)
    if handle.autostart():  # Its host's next boot would start it, perhaps beside another copy.
        _set_note(handle, "autostart", _AUTOSTART_NAMESPACE, "<suspended/>")
        handle.setAutostart(False)
    if not handle.isActive():
        return
    if not handle.isPersistent():  # It would vanish, and could not be started again.
        _make_persistent(handle)
        saved = libvirt.VIR_DOMAIN_AFFECT_CONFIG  # So that the note goes if the cloud defines it anew.
        handle.setMetadata(libvirt.VIR_DOMAIN_METADATA_ELEMENT, "<was/>", "transient", _TRANSIENT_NAMESPACE, saved)
    if shutdown_s and handle.state()[0] == libvirt.VIR_DOMAIN_RUNNING:
        with contextlib.suppress(libvirt.libvirtError):  # A guest without ACPI cannot be asked.
            handle.shutdown()
            _wait_until(lambda: not handle.isActive(), shutdown_s)
    _power_off(handle)


def _make_persistent(handle: libvirt.virDomain) -> None:
    if not handle.isPersistent():
        handle.connect().defineXML(handle.XMLDesc(_AS_DEFINED))


def find(connection: libvirt.virConnect, vm: str) -> libvirt.virDomain | None:
    try:
        return connection.lookupByUUIDString(as_uuid(vm))
    except libvirt.libvirtError as error:
        if error.get_error_code() == libvirt.VIR_ERR_NO_DOMAIN:
            return None
        raise


def _existing(connection: libvirt.virConnect, vm: str) -> libvirt.virDomain:
    with preparing():
        handle = find(connection, vm)
    if handle is None:
        raise ActionFailed(f"libvirt has no domain for VM {vm}")
    return handle


def _power_off(handle: libvirt.virDomain) -> None:
    try:
        handle.destroy()
    except libvirt.libvirtError:
        if handle.isActive():
            raise


def _delete(state: Path, handle: libvirt.virDomain) -> None:
    """Its NVRAM and its TPM's state stay: they unlock its disks, and a copy on another host may share them."""
    domain, flags = parse(handle.XMLDesc(), ""), _UNDEFINE
    with preparing():
        deleted.keep(state, handle)
    if any(fromstring(handle.XMLDesc(each)).findall("devices/tpm/backend[@type='emulator']") for each in _DEFINITIONS):
        if handle.connect().getLibVersion() < _KEEPS_TPM_SINCE:
            raise ActionFailed("libvirt before 8.9 would erase the state of the VM's TPM; delete the VM by hand")
        flags |= _KEEP_TPM
    _make_persistent(handle)  # Or its TPM's state would be erased, and its end would look like a mere power-off.
    _power_off(handle)
    handle.undefineFlags(flags)
    dhcp.release(handle.connect(), domain)


def _detaching(connection: libvirt.virConnect, attachment: Fields, naming: Naming) -> Callable[[Queued], None]:
    """Checks now, and returns what makes the change."""
    handle, volume = _existing(connection, attachment["vm"]), attachment["volume"]
    is_made_up = "volume" in attachment.get(MADE_UP, "").split()
    path = attachment.get("backend_id", "") if is_made_up else ""  # One that goes by its serial has none.
    is_it = (lambda disk: (disk.path or disk.source) == path) if path else partial(_is_volume, volume=volume)
    what, disk_in = f"volume {path or volume}", partial(_disk_xml, is_it, naming)
    _check_removable(handle, what, disk_in)
    return partial(_remove, handle, what, disk_in)


def _unplugging(connection: libvirt.virConnect, port: Fields) -> Callable[[Queued], None]:
    """Checks now, and returns what makes the change."""
    what, mac = f"port {port['port']}", port["mac"] or mac_for(port["port"])
    if parent := port.get("trunk_parent"):  # Whose MAC it may have.
        raise ActionFailed(f"{what} is a subport of {parent}, and has no card; remove it from that trunk")
    handle = _existing(connection, port["vm"])
    card_in = partial(_interface_xml, _test_for_card(handle, port, mac))
    _check_removable(handle, what, card_in)

    def unplug(order: Queued) -> None:
        domain = parse(handle.XMLDesc(), "")
        if port["port"] in domain.listed:
            _note_unplugged(handle, domain.unplugged | {port["port"], f"{port['port']}/{mac.lower()}"})
        _remove(handle, what, card_in, order)
        dhcp.release(connection, domain, mac)

    return unplug


def _note_unplugged(handle: libvirt.virDomain, ports: set[str]) -> None:
    """Before the card goes, which may be long after this call. nova's metadata will go on listing the port."""
    note = Element("ports")
    note.text = " ".join(sorted(ports))
    _set_note(handle, "unplugged", UNPLUGGED_NAMESPACE, tostring(note, encoding="unicode"))


def _set_note(handle: libvirt.virDomain, prefix: str, namespace: str, xml: str | None) -> None:
    """In the metadata of both definitions. None removes it."""
    live, saved = libvirt.VIR_DOMAIN_AFFECT_LIVE, libvirt.VIR_DOMAIN_AFFECT_CONFIG
    flags = (live if handle.isActive() else 0) | (saved if handle.isPersistent() else 0)
    handle.setMetadata(libvirt.VIR_DOMAIN_METADATA_ELEMENT, xml, prefix, namespace, flags)


def _check_removable(handle: libvirt.virDomain, what: str, device_in: Callable[[str], str]) -> None:
    if not handle.isActive() and handle.hasManagedSaveImage():
        raise ActionFailed(f"the VM is suspended, and would have {what} again when it resumes; resume it first")
    if not any(device_in(handle.XMLDesc(flags)) for flags in _DEFINITIONS):
        raise ActionFailed(f"no disk or card of the VM is {what} and nothing else; remove it by hand")


def _remove(handle: libvirt.virDomain, what: str, device_in: Callable[[str], str], order: Queued) -> None:
    """Once the guest has been asked, the definition must lose it too. Or else a device that the guest released late
    would read as gone, and come back at the next start."""
    if device := handle.isActive() and device_in(handle.XMLDesc()):
        _ask_the_guest(handle, device, order)
    with _saving("detach"):
        if device := handle.isPersistent() and device_in(handle.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)):
            handle.detachDeviceFlags(device, libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    if not _wait_until(lambda: not device_in(handle.XMLDesc()), _UNPLUG_WITHIN_S):
        _note_leaving(handle, device_in)
        raise TimeoutError(f"the guest was asked to release {what}; it goes when the guest agrees, or is stopped")


def _ask_the_guest(handle: libvirt.virDomain, device: str, order: Queued) -> None:
    """The note comes first, so that no request is without one."""
    running, live = fromstring(handle.XMLDesc()), libvirt.VIR_DOMAIN_AFFECT_LIVE

    def note(xml: str | None) -> None:
        handle.setMetadata(libvirt.VIR_DOMAIN_METADATA_ELEMENT, xml, "asked", asked.NAMESPACE, live)

    note(asked.note(running, (fromstring(device), order)))
    try:
        handle.detachDeviceFlags(device, live)
    except libvirt.libvirtError:
        with contextlib.suppress(libvirt.libvirtError):  # If libvirt has gone away, it may have asked.
            note(asked.note(running))
        raise
    with contextlib.suppress(libvirt.libvirtError):  # A note does nothing once its device has gone.
        note(asked.note(fromstring(handle.XMLDesc())))


def _note_leaving(handle: libvirt.virDomain, device_in: Callable[[str], str]) -> None:
    """So that a stop does not save it again."""
    if device := device_in(xml := handle.XMLDesc()):
        note = Element("devices")
        note.text = " ".join(
            sorted({*hot_plugged.leaving(fromstring(xml)), hot_plugged.plugging_of(fromstring(device))})
        )
        text, live = tostring(note, encoding="unicode"), libvirt.VIR_DOMAIN_AFFECT_LIVE
        with contextlib.suppress(libvirt.libvirtError):  # The outcome is open either way.
            handle.setMetadata(
                libvirt.VIR_DOMAIN_METADATA_ELEMENT, text, "leaving", hot_plugged.LEAVING_NAMESPACE, live
            )


def _is_volume(disk: Disk, volume: str) -> bool:
    """A disk that only rests on the volume is not it, and nor is one that is another volume as well."""
    names = [disk] if disk.volume else [each for each in overlays.other_names([disk]) if each.volume]
    return bool(names) and all(volume in (each.volume, each.stored_as) for each in names)


def _disk_xml(is_it: Callable[[Disk], bool], naming: Naming, xml: str) -> str:
    device = next((disk.device for disk in naming.mark(parse(xml, "")).disks if is_it(disk)), None)
    for disk in fromstring(xml).iterfind("devices/disk"):
        if any(target.get("dev", "") == device for target in disk.iterfind("target")):
            return tostring(disk, encoding="unicode")
    return ""


def _test_for_card(handle: libvirt.virDomain, port: Fields, mac: str) -> Callable[[Nic], bool]:
    """A MAC is unique only within its network, so of two cards with one MAC, the port's id or device must tell."""

    def has_mac(nic: Nic) -> bool:
        return nic.mac == mac.lower()

    def is_named(nic: Nic) -> bool:
        return has_mac(nic) and (nic.port == port["port"] or nic.device == port.get("device"))

    definitions = [parse(handle.XMLDesc(flags), "").nics for flags in _DEFINITIONS]
    with_twins = [nics for nics in definitions if sum(map(has_mac, nics)) > 1]
    if any(sum(map(is_named, nics)) != 1 for nics in with_twins):
        raise ActionFailed(f"several cards have MAC {mac}, and nothing tells which is port {port['port']}")
    return is_named if with_twins else has_mac


def _interface_xml(is_it: Callable[[Nic], bool], xml: str) -> str:
    cards = zip(parse(xml, "").nics, fromstring(xml).iterfind("devices/interface"), strict=True)
    return next((tostring(element, encoding="unicode") for nic, element in cards if is_it(nic)), "")


def _wait_until(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
