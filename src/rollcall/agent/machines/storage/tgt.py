"""Logical volumes of one LVM group, served over iSCSI by tgt."""

import contextlib
import json
import math
import os
from collections.abc import Iterator
from dataclasses import dataclass, field

import psutil

from rollcall.agent.machines import processes, settings
from rollcall.agent.machines.programs import run
from rollcall.agent.machines.source import Reading, Source
from rollcall.agent.machines.storage.clients import Clients, add_volume
from rollcall.agent.machines.storage.tgt_units import Unit, Units
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.signed import Action
from rollcall.model.tables import Tables

_ANYONE = "ALL"
# How tgtadm shows a unit's settings, and how it takes them.
_OF_A_STORE = {"Backing store path": "backing-store", "Backing store type": "bstype"}
_OF_A_UNIT = {"SCSI ID": "scsi_id", "SCSI SN": "scsi_sn", "Readonly": "readonly"}
_OF_A_UNIT |= {"Thin-provisioning": "thin_provisioning"}
_SWITCHES = {"Yes": "1", "No": "0"}


@dataclass
class Target:
    number: int
    name: str
    logins: list[tuple[str, str]] = field(default_factory=list)  # Address and initiator.
    paths: list[str] = field(default_factory=list)
    allowed: list[str] = field(default_factory=list)  # Addresses and initiators.
    accounts: list[str] = field(default_factory=list)  # A client must have the password of one, if there are any.
    # What tgtadm says of each unit that has a path, by label.
    units: list[dict[str, str]] = field(default_factory=list, compare=False)
    is_misnamed: bool = False  # One of its paths no longer leads to the device that it serves.
    is_unproven: bool = False  # Nothing shows whether that is so.

    @property
    def opened(self) -> list[Unit]:
        """Its units, each with the size that its device had when tgt opened that."""
        sizes = (each.get("Size", "").partition(" MB")[0] for each in self.units)
        return [
            Unit(int(each.get("LUN", 0)), each["Backing store path"], int(size) if size.isdecimal() else 0)
            for each, size in zip(self.units, sizes, strict=True)
        ]

    @property
    def is_shared(self) -> bool:
        """It serves several volumes, and tgt has one access list for them all."""
        return len(set(map(os.path.realpath, self.paths))) > 1


def parse_targets(text: str) -> Iterator[Target]:
    """The output of `tgtadm --op show --mode target`, which has no other format."""
    before, *descriptions = f"\n{text}".split("\nTarget ")
    if before.strip():
        raise Blind(f"cannot understand tgtadm's output: {before.strip()[:100]!r}")
    for description in descriptions:
        # A tgtd that stops while it answers leaves the last target without its last section.
        details, found, acl = description.partition("    ACL information:")
        if not found:
            raise Blind("tgtadm's output is cut short")
        number, _, name = details.partition("\n")[0].partition(": ")
        target, initiator = Target(int(number), name, allowed=acl.split()), ""
        details, _, accounts = details.partition("    Account information:")
        target.accounts = [
            line.strip() for line in accounts.splitlines() if len(line.split()) == 1
        ]  # Not outgoing ones.
        unit: dict[str, str] = {}
        for line in details.splitlines():
            label, _, value = line.strip().partition(": ")
            unit = {} if label == "LUN" else unit
            unit[label] = value
            if label == "Initiator":
                initiator = value.partition(" alias: ")[0]
            elif label == "IP Address":
                target.logins.append((value.removeprefix("::ffff:"), initiator))
            elif label == "Backing store path" and value != "None":
                target.paths.append(value)
                target.units.append(unit)
        yield target


class Targets(Source):
    actions = ("export", "unexport")

    def __init__(self, host: str, described: settings.Tgt) -> None:
        self._host = host
        self._described = described
        self._clients = Clients(described)
        self._volumes: dict[str, int] = {}  # Their sizes.
        self._first_seen: dict[tuple[int, str, str], object] = {}  # By target and path: the inode that it then led to.
        self._units = Units()
        self._unproven: set[tuple[int, str, str]] | None = None  # By target and path. See `_doubt`.

    def read(self) -> Reading:
        reading, sizes = Reading(self._host), self._sizes()
        self._volumes = sizes
        served, opened = self._served(self._targets())
        for volume, size in sizes.items():
            own = served.get(self._device(volume), [])
            clients = {client for target in own if not target.is_unproven for client in self._clients_of(target)}
            fixed = {client for target in own for client in self._fixed_clients(target)}
            if not own and self._device(volume) in opened:  # Nothing tells by which target, or for whom.
                fixed.add(self._host)
            # Its targets live in tgtd's memory alone, so a client may have a volume that no export shows.
            about = {"backend": "lvm", "source": self._path(volume), "exports": "volatile"}
            add_volume(reading, volume, size, clients - fixed, **about)
            for client in fixed:
                reading.add("exports", {"volume": volume, "client": client, "cannot": "unexport"})
        self._clients.describe(reading)
        return reading

    def _clients_of(self, target: Target) -> set[str]:
        """Both who may log in and who has: taking a client off the list does not end its login."""
        clients = {self._clients.name(address, initiator) for address, initiator in target.logins}
        clients |= {self._name_of(entry) for entry in target.allowed if not _is_wildcard(entry)}
        # Cinder opens a target to anyone with the password for as long as the volume is attached, also to a VM that is
        # stopped. That client is unknown, but the volume is not free.
        return clients or ({self._host} if target.allowed else set())

    def _fixed_clients(self, target: Target) -> set[str]:
        """Those with no entry for this volume alone. The export of one that a wildcard admits ends with its login."""
        if target.is_unproven:
            return {self._host}
        if target.is_misnamed:
            return self._clients_of(target) or {self._host}
        if target.is_shared:
            return self._clients_of(target)
        if not any(map(_is_wildcard, target.allowed)):
            return set()
        return self._clients_of(target) - set(map(self._admitted_by, target.allowed))

    def _admitted_by(self, entry: str) -> str:
        return self._host if _is_wildcard(entry) else self._name_of(entry)

    def _name_of(self, entry: str) -> str:
        return self._clients.name(initiator=entry) if _is_initiator(entry) else self._clients.name(address=entry)

    def offers(self, action: Action, rows: Tables) -> bool:
        return action in self.actions and any(row[0] in self._volumes for row in rows.get("exports", ()))

    def act(self, action: Action, rows: Tables) -> None:
        volume, _, client, _ = rows["exports"][0]
        served, opened = self._served(targets := self._targets())
        own = served.get(self._device(volume), [])
        if any(target.is_misnamed for target in own) or (not own and self._device(volume) in opened):
            raise ActionFailed(f"tgt serves volume {volume}, or another, under a former name; delete that target first")
        if any(target.is_unproven for target in own):
            raise ActionFailed(
                f"volume {volume} may have swapped names with another, and tgtd's memory cannot be read to tell; let "
                "root read it, or delete the target"
            )
        if action == "export":
            if not (identities := self._clients.identities(client)):
                raise ActionFailed(f"the `clients` table gives no initiator or address for {client}")
            if own:
                _check_unshared(own[0])
                if len(own) == len(own[0].units) == 1 and len(served) > 1 and not (own[0].logins or own[0].allowed):
                    self._open_anew(own[0], volume)
                self._forget_last_client(own[0])
            number = own[0].number if own else self._new_target(volume, targets)
            for identity in identities:
                self._change_access("bind", number, identity)
        else:
            self._unexport(own, client)

    def _open_anew(self, target: Target, volume: str) -> None:
        """Makes an idle target's unit again. Only that shows whether it served the device that now has its path, since
        two volumes may have swapped names before the agent started."""
        (unit,) = target.units
        which = (f"--tid={target.number}", f"--lun={unit['LUN']}")
        self._admin("delete", "logicalunit", *which)
        if self._device(volume) in _opened_by_tgtd():
            raise ActionFailed(f"tgt serves volume {volume} under a former name; delete that target first")
        store = [f"--{option}={unit[label]}" for label, option in _OF_A_STORE.items()]
        store += [f"--bsoflags={':'.join(flags)}"] if (flags := unit.get("Backing store flags", "").split()) else []
        block = unit.get("Size", "").partition("Block size: ")[2] or "512"
        self._admin("new", "logicalunit", *which, *store, f"--blocksize={block}")
        words = {name: unit[label] for label, name in _OF_A_UNIT.items() if unit.get(label)}
        params = ",".join(f"{name}={_SWITCHES.get(value, value)}" for name, value in words.items())
        self._admin("update", "logicalunit", *which, f"--params={params}")

    def _forget_last_client(self, target: Target) -> None:
        """cinder makes up a password for each target, which no new VM has. One that admits nobody protects nothing."""
        for account in () if target.allowed or target.logins else target.accounts:
            self._admin("unbind", "account", f"--tid={target.number}", f"--user={account}")

    def _new_target(self, volume: str, targets: list[Target]) -> int:
        name = f"{self._described.iqn_prefix}{self._described.prefix}{volume}"
        # An export that broke off leaves one that serves nothing and admits nobody.
        number = next((each.number for each in targets if each.name == name and not (each.paths or each.allowed)), 0)
        if not number:
            number = max((target.number for target in targets), default=0) + 1
            self._admin("new", "target", f"--tid={number}", f"--targetname={name}")
        try:
            self._admin("new", "logicalunit", f"--tid={number}", "--lun=1", f"--backing-store={self._path(volume)}")
        except Blind as error:
            self._admin("delete", "target", f"--tid={number}")
            raise ActionFailed(f"tgt cannot serve {self._path(volume)}: {error}") from error
        return number

    def _unexport(self, targets: list[Target], client: str) -> None:
        for target in targets:
            entries = {entry for entry in target.allowed if client == self._admitted_by(entry)}
            if any(self._clients.name(*login) == client or _rests_on(login, entries) for login in target.logins):
                raise ActionFailed(f"{client} is logged in to {target.name}; detach the volume first")
            if client in map(self._admitted_by, target.allowed):
                _check_unshared(target)
        for target in targets:
            for entry in target.allowed:
                if client == self._admitted_by(entry):
                    self._change_access("unbind", target.number, entry)

    def _change_access(self, operation: str, number: int, identity: str) -> None:
        option = "--initiator-name" if _is_initiator(identity) else "--initiator-address"
        self._admin(operation, "target", f"--tid={number}", f"{option}={identity}")

    def _sizes(self) -> dict[str, int]:
        described = self._described
        options = ["--readonly", "--reportformat=json", "--units=b", "--nosuffix", "--options=lv_name,lv_size"]
        report = json.loads(run(["lvs", *options, "--", described.group], described.timeout_s))
        return {
            volume["lv_name"].removeprefix(described.prefix): int(volume["lv_size"])
            for volume in report["report"][0]["lv"]
            if volume["lv_name"].startswith(described.prefix) and volume["lv_name"] != described.prefix
        }

    def _targets(self) -> list[Target]:
        return list(parse_targets(self._admin("show", "target")))

    def _served(self, targets: list[Target]) -> tuple[dict[str, list[Target]], set[str]]:
        """By device, the targets that may serve it. And the devices that tgtd has open."""
        served, opened, before, self._first_seen = dict[str, list[Target]](), _opened_by_tgtd(), self._first_seen, {}
        inodes = {device: _inode(device) for device in opened.intersection(map(self._device, self._volumes))}
        by_inode = {inode: device for device, inode in inodes.items()}
        proven, guessed = self._units.devices(unit for target in targets for unit in target.opened), {}
        for target in targets:
            for unit in target.opened:
                key, now = (target.number, target.name, unit.path), os.path.realpath(unit.path)
                if unit in proven:  # The hypervisor knows the disk by the old name, so a new bearer is not free either.
                    devices = proven[unit] | ({now} - opened)
                else:
                    guessed[key], devices = target, {first := by_inode.get(before.get(key), now), now}
                    self._first_seen[key] = inodes.get(first)
                target.is_misnamed |= devices != {now}
                for device in devices:
                    served.setdefault(device, []).append(target)
        self._doubt(guessed, opened)
        if inodes.keys() - served.keys():  # Renamed before we looked.
            for target in (target for device in served.keys() - opened for target in served[device]):
                target.is_misnamed = True
        return served, opened

    def _doubt(self, guessed: dict[tuple[int, str, str], Target], opened: set[str]) -> None:
        """Marks the targets that may have swapped volumes before the agent started, as far as their paths have been
        made since tgtd did. That matters once one of them has a client."""
        if self._unproven is None:
            since = _tgtd_started_at()
            self._unproven = {key for key in guessed if os.path.realpath(key[2]) in opened and _made_at(key[2]) > since}
        self._unproven &= guessed.keys()
        targets = [guessed[key] for key in self._unproven]
        for target in targets if len(targets) > 1 and any(map(self._clients_of, targets)) else ():
            target.is_unproven = True

    def _path(self, volume: str) -> str:
        described = self._described
        return os.path.join(described.devices or f"/dev/{described.group}", described.prefix + volume)

    def _device(self, volume: str) -> str:
        """A logical volume has several paths, which are links to one device."""
        return os.path.realpath(self._path(volume))

    def _admin(self, operation: str, mode: str, *options: str) -> str:
        command = ["tgtadm", "--lld=iscsi", f"--op={operation}", f"--mode={mode}", *options]
        return run(command, self._described.timeout_s).decode()


def _opened_by_tgtd() -> set[str]:
    """By their present paths. tgtadm shows those under which they were opened, also after a renaming."""
    daemons = processes.find(lambda process: process.program == "tgtd")
    return {path for daemon in daemons for path in processes.open_files(daemon.pid)}


def _tgtd_started_at() -> float:
    with contextlib.suppress(psutil.Error):
        daemons = processes.find(lambda process: process.program == "tgtd")
        return min((psutil.Process(each.pid).create_time() for each in daemons), default=0.0)
    return 0.0


def _made_at(path: str) -> float:
    """Returns when its name was last given or moved, or later."""
    with contextlib.suppress(OSError):
        return os.lstat(path).st_ctime
    return math.inf


def _inode(device: str) -> object:
    """A renaming keeps it. One that has just vanished goes by its path."""
    with contextlib.suppress(OSError):
        return (found := os.stat(device)).st_dev, found.st_ino
    return device


def _rests_on(login: tuple[str, str], entries: set[str]) -> bool:
    """Whether one of them may have admitted it, whatever name `clients` gives to either."""
    return not entries.isdisjoint(login) or any(map(_is_wildcard, entries))


def _check_unshared(target: Target) -> None:
    if target.is_shared:
        raise ActionFailed(f"{target.name} has one access list for several volumes; give this one a target of its own")


def _is_initiator(entry: str) -> bool:
    return entry.startswith(("iqn.", "eui.", "naa."))


def _is_wildcard(entry: str) -> bool:
    return entry == _ANYONE or ("/" in entry and not _is_initiator(entry))
