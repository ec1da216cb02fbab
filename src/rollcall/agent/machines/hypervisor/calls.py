"""The calls that change a domain. Only this module opens libvirt for writing, and it runs as a program of its own.

libvirt finishes a call whose caller has died. So the caller is a process that outlives the agent, and that the next
agent waits for. `ActionFailed` is raised only while nothing has been changed. No action removes or writes to a disk.
"""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from xml.etree.ElementTree import fromstring, tostring

import libvirt
import msgspec

from rollcall.agent.machines.hypervisor import dhcp, logbook
from rollcall.agent.machines.hypervisor.domain import Nic, parse
from rollcall.agent.machines.source import Fields, fields_of
from rollcall.model.ids import as_uuid, mac_for
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.signed import Action
from rollcall.model.tables import Tables

FAILURES: dict[str, type[Exception]] = {"failed": ActionFailed, "pending": TimeoutError, "broke off": RuntimeError}
_UNPLUG_WITHIN_S = 5  # libvirt has by then waited as long itself.
_RETURN_WITHIN_S = 20  # For a libvirtd that restarts in the middle of a create.
_UNDEFINE = (
    libvirt.VIR_DOMAIN_UNDEFINE_MANAGED_SAVE
    | libvirt.VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA
    | libvirt.VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA
    | libvirt.VIR_DOMAIN_UNDEFINE_KEEP_NVRAM
)


@contextlib.contextmanager
def preparing() -> Iterator[None]:
    """For steps that only read, so that their failure is certain to have changed nothing."""
    try:
        yield
    except (libvirt.libvirtError, Blind) as error:
        raise ActionFailed(str(error)) from error


class Call(msgspec.Struct):
    uri: str
    action: Action
    rows: Tables
    shutdown_s: float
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


def _carry_out(call: Call) -> None:
    action, rows = call.action, call.rows
    with preparing():
        connection = libvirt.open(call.uri)
    with contextlib.closing(connection), _outlasting(connection):
        if action == "create":
            _create(connection, call)
        elif action == "detach":
            for attachment in fields_of(rows, "attachments"):
                volume = attachment["volume"]
                _remove(_existing(connection, attachment["vm"]), f"volume {volume}", partial(_disk_xml, volume))
        elif action == "unplug":
            for port in fields_of(rows, "ports"):
                handle, mac = _existing(connection, port["vm"]), port["mac"] or mac_for(port["port"])
                domain = parse(handle.XMLDesc(), "")
                _remove(handle, f"port {port['port']}", partial(_interface_xml, _test_for_card(handle, port, mac)))
                dhcp.release(connection, domain, mac)
        else:
            end = partial(_stop, call.shutdown_s) if action == "stop" else _delete
            for vm, *_ in rows.get("vms", ()):
                end(_existing(connection, vm))


@contextlib.contextmanager
def _outlasting(connection: libvirt.virConnect) -> Iterator[None]:
    """What libvirt had asked of a guest may be granted after libvirt has gone."""
    try:
        yield
    except libvirt.libvirtError as error:
        if connection.isAlive():
            raise
        raise TimeoutError(f"libvirt went away in the middle of the call: {error}") from error


def _create(connection: libvirt.virConnect, call: Call) -> None:
    vm = call.rows["vms"][0][0]
    defined = None if call.xml else _existing(connection, vm)
    domain = parse(defined.XMLDesc() if defined else call.xml, "")
    try:
        if not defined:
            dhcp.reserve(connection, domain)
        (defined or connection.defineXML(call.xml)).create()
    except libvirt.libvirtError as error:
        with contextlib.closing(_reconnect(call.uri)) as again:
            if handle := find(again, vm):
                if handle.isActive():
                    raise
                handle.undefine()
            dhcp.release(again, domain)
        raise ActionFailed(f"libvirt could not start VM {vm}: {error}") from error
    logbook.sync(domain.fields["domain"])


def _reconnect(uri: str) -> libvirt.virConnect:
    deadline = time.monotonic() + _RETURN_WITHIN_S
    while time.monotonic() < deadline:
        with contextlib.suppress(libvirt.libvirtError):
            return libvirt.open(uri)
        time.sleep(0.2)
    return libvirt.open(uri)


def _stop(shutdown_s: float, handle: libvirt.virDomain) -> None:
    if not handle.isActive():
        return
    if not handle.isPersistent():  # It would vanish.
        handle.connect().defineXML(handle.XMLDesc(libvirt.VIR_DOMAIN_XML_SECURE))
    if shutdown_s and handle.state()[0] == libvirt.VIR_DOMAIN_RUNNING:
        with contextlib.suppress(libvirt.libvirtError):  # A guest without ACPI cannot be asked.
            handle.shutdown()
            _wait_until(lambda: not handle.isActive(), shutdown_s)
    _power_off(handle)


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


def _delete(handle: libvirt.virDomain) -> None:
    is_persistent, domain = handle.isPersistent(), parse(handle.XMLDesc(), "")
    _power_off(handle)
    if is_persistent:
        handle.undefineFlags(_UNDEFINE)
    dhcp.release(handle.connect(), domain)


def _remove(handle: libvirt.virDomain, what: str, device_in: Callable[[str], str]) -> None:
    """Once the guest has been asked, the definition must lose it too. Or else a device that the guest released late
    would read as gone, and come back at the next start."""
    if not handle.isActive() and handle.hasManagedSaveImage():
        raise ActionFailed(f"the VM is suspended, and would have {what} again when it resumes; resume it first")
    if device := handle.isActive() and device_in(handle.XMLDesc()):
        handle.detachDeviceFlags(device, libvirt.VIR_DOMAIN_AFFECT_LIVE)
    if device := handle.isPersistent() and device_in(handle.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)):
        handle.detachDeviceFlags(device, libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    if not _wait_until(lambda: not device_in(handle.XMLDesc()), _UNPLUG_WITHIN_S):
        raise TimeoutError(f"the guest was asked to release {what}; it goes when the guest agrees, or is stopped")


def _disk_xml(volume: str, xml: str) -> str:
    device = next((disk.device for disk in parse(xml, "").disks if volume in (disk.volume, disk.stored_as)), None)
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

    definitions = [parse(handle.XMLDesc(flags), "").nics for flags in (0, libvirt.VIR_DOMAIN_XML_INACTIVE)]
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
