"""A Ceph pool of RBD images. A client that has an image open is one of its watchers.

Every scan lists the pool. An image's size and watchers show only when it is opened, which is slow, so a large pool's
images take turns. See journal/reading-ceph.md.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import msgspec
import psutil

from rollcall.agent.machines import containers, settings
from rollcall.agent.machines.programs import run
from rollcall.agent.machines.source import Reading, Source, flag
from rollcall.agent.machines.storage.clients import Clients, add_volume
from rollcall.model.ids import UUID
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.signed import Action
from rollcall.model.tables import Tables, spread

_PROBE = Path(__file__).with_name("ceph_probe.py")
_NOT_VOLUMES = (".deleted", ".backup.base")  # What cinder keeps for the sake of clones and backups.
_IN_TRASH = "/"  # Before a name in the probe's listing.
_SNAPSHOT = re.compile(f"snapshot-({UUID})")
# Ceph has no exports to make. A granted one is only remembered, until its client has had time to open the image.
GRANT_S = 60
REVISITS = 250  # Images that a scan opens again, those that have waited longest first.
_URGENT_S = 120  # How long an image is opened at every scan after it was acted on.
_SHARE_OF_TIME = 0.4  # Of a scan's limit. New images that are not opened by then are left for the next scan.
_REREADING_SHARE = 0.2  # Less, since the agent answers roll calls meanwhile, and each waits for up to two scans.
_IMAGES_PER_PART = 250
_MAX_PARTS = min(8, os.cpu_count() or 1)


class Image(msgspec.Struct):
    size: int
    watchers: list[str]
    snapshots: dict[str, int] = {}  # Their sizes, by name.


def watcher_address(watcher: str) -> str:
    """From `192.0.2.11:0/NONCE` or `[2001:db8::11]:0/NONCE`, perhaps after `v1:` or `v2:`."""
    return watcher.removeprefix("v1:").removeprefix("v2:").rpartition(":")[0].strip("[]")


class Pool(Source):
    actions = ("export", "unexport")
    may_act_late = False

    def __init__(self, host: str, described: settings.Rbd) -> None:
        self._host = host
        self._described = described
        self._clients = Clients(described)
        self._images: dict[str, Image] = {}  # By Ceph's id, in the order in which they were last opened.
        self._ids: dict[str, str] = {}  # By volume, at the last reading.
        self._rows: dict[str, tuple[Image, bool, Tables]] = {}  # By volume: what its rows came from, and the rows.
        self._grants: dict[tuple[str, str], float] = {}  # Volume and client -> when it lapses.
        self._urgent: dict[str, float] = {}  # Volume -> until when.
        self._own: set[str] = set()
        self._closed: dict[str, str] = {}  # Images that cannot be opened, with the reason.
        self._outdated: set[str] = set()  # Images that have not been opened since `reread`.

    def stale(self) -> bool:
        """A client that opened and closed the image unseen would leave its grant standing."""
        return bool(self._grants)

    def reread(self) -> None:
        self._outdated = {*self._images, *self._closed}

    def read(self) -> Reading:
        described, began = self._described, time.monotonic()
        # cinder-volume opens images briefly. It is no hypervisor, so the store must not wait for an agent there.
        self._own = {
            each.address for found in psutil.net_if_addrs().values() for each in found
        } - described.clients.keys()
        names = self._listing()
        ids = {
            name.removeprefix(prefix): image
            for prefix in (_IN_TRASH + described.prefix, described.prefix)
            for image, name in names.items()
            if name.startswith(prefix) and name != prefix and not name.startswith(prefix + _IN_TRASH)
        }
        self._refresh(ids, began)
        ids = {volume: image for volume, image in ids.items() if self._is_volume(image, names[image])}
        self._ids = {volume: image for volume, image in ids.items() if image in self._images}
        self._grants = {
            (volume, client): until
            for (volume, client), until in self._grants.items()
            if began < until and volume in self._ids and client not in self._watchers(volume)
        }
        reading = Reading(self._host, rereading=len(self._outdated))
        self._rows = {
            volume: self._describe(volume, names[id].startswith(_IN_TRASH)) for volume, id in self._ids.items()
        }
        for table in ("volumes", "exports"):
            reading.tables[table] = [row for *_, rows in self._rows.values() for row in rows.get(table, ())]
        for volume, client in self._grants:
            reading.add("exports", {"volume": volume, "client": client})
        self._add_unopened(reading, {volume: ids[volume] for volume in ids.keys() - self._ids.keys()})
        self._clients.describe(reading)
        return reading

    def _is_volume(self, image: str, name: str) -> bool:
        """One that has been put aside still is, while another machine has it open, or may have."""
        if image in self._closed or not (name.startswith(_IN_TRASH) or name.endswith(_NOT_VOLUMES)):
            return True
        return image in self._images and not self._own.issuperset(map(watcher_address, self._images[image].watchers))

    def _listing(self) -> dict[str, str]:
        return msgspec.json.decode(self._probe(), type=dict[str, str])

    def _add_unopened(self, reading: Reading, ids: dict[str, str]) -> None:
        """One that is still listed has not just been removed. Its watchers are not known, so it counts as in use."""
        listed = self._listing() if ids else {}
        for volume in sorted(volume for volume, image in ids.items() if image in listed):
            about = {"backend": "rbd", "unseen": "multiattach project size_gb"}
            reading.add("volumes", about | {"volume": volume, "unopened": self._closed.get(ids[volume], "")})
            reading.add("exports", {"volume": volume, "client": self._host, "cannot": "unexport"})

    def offers(self, action: Action, rows: Tables) -> bool:
        return action in self.actions and any(row[0] in self._ids for row in rows.get("exports", ()))

    def act(self, action: Action, rows: Tables) -> None:
        volume, _, client, _ = rows["exports"][0]
        reported = self._watchers(volume)
        self._urgent[volume] = time.monotonic() + _URGENT_S
        try:
            self._open([self._ids[volume]])
        except Blind as error:
            raise ActionFailed(str(error)) from error
        if self._ids[volume] not in self._images:
            raise ActionFailed(self._closed.get(self._ids[volume], f"volume {volume} has been removed"))
        # The store decided by what was reported, which in a large pool may be minutes old.
        watchers = self._watchers(volume)
        if action == "export" and (unseen := watchers - reported):
            raise ActionFailed(f"{min(unseen)} has opened volume {volume}")
        if action == "export":
            self._grants[volume, client] = time.monotonic() + GRANT_S
        elif client in watchers:
            # Only blocklisting would end its access, and that fails the I/O of a running guest.
            raise ActionFailed(f"{client} has volume {volume} open; a client that has died is dropped after 30 s")
        else:
            self._grants.pop((volume, client), None)

    def _watchers(self, volume: str) -> set[str]:
        addresses = map(watcher_address, self._images[self._ids[volume]].watchers)
        return {self._host if ip in self._own else self._clients.name(ip) for ip in addresses}

    def _describe(self, volume: str, is_in_trash: bool) -> tuple[Image, bool, Tables]:
        image = self._images[self._ids[volume]]
        if (known := self._rows.get(volume)) and known[0] is image and known[1] == is_in_trash:
            return known
        reading, source = Reading(self._host), f"{self._described.pool}/{self._described.prefix}{volume}"
        # Only cinder's, each as `ID,BYTES`.
        named = ((_SNAPSHOT.fullmatch(name), size) for name, size in sorted(image.snapshots.items()))
        about = spread("snapshots", " ".join(f"{found[1]},{size}" for found, size in named if found))
        about |= {"backend": "rbd", "source": source, "exports": "open-only", "in_trash": flag(is_in_trash)}
        add_volume(reading, volume, image.size, self._watchers(volume), **about)
        return image, is_in_trash, reading.tables

    def _refresh(self, ids: dict[str, str], began: float) -> None:
        """Open the new images, for as long as a scan may take, and then some of the others."""
        self._outdated.intersection_update(ids.values())
        listed = set(ids.values())
        self._images = {image: seen for image, seen in self._images.items() if image in listed}
        self._closed = {image: why for image, why in self._closed.items() if image in listed}
        self._urgent = {volume: until for volume, until in self._urgent.items() if began < until and volume in ids}
        again = {*islice(self._images, REVISITS), *(ids[volume] for volume in self._urgent)}
        again.update(islice(self._closed, REVISITS))
        new, portion = list(listed - self._images.keys() - self._closed.keys()), _IMAGES_PER_PART * _MAX_PARTS
        while len(new) > portion:
            self._open(new[:portion])
            del new[:portion]
            if time.monotonic() > began + self._described.timeout_s * _SHARE_OF_TIME:
                raise Blind(f"still reading the pool's images, at {len(self._images):,} of {len(listed):,}")
        self._open([*again, *new])
        while self._outdated:
            self._open(list(islice(self._outdated, portion)))
            if time.monotonic() > began + self._described.timeout_s * _REREADING_SHARE:
                break

    def _open(self, images: list[str]) -> None:
        """Threads alone speed this up less than processes do."""
        parts = min(-(-len(images) // _IMAGES_PER_PART), _MAX_PARTS)
        with ThreadPoolExecutor(_MAX_PARTS) as threads:
            for answer in threads.map(lambda part: self._probe(images=images[part::parts]), range(parts)):
                for image, seen in msgspec.json.decode(answer, type=dict[str, Image | str | None]).items():
                    self._images.pop(image, None)
                    self._outdated.discard(image)
                    self._closed.pop(image, None)
                    if isinstance(seen, Image):
                        self._images[image] = seen
                    elif seen:
                        self._closed[image] = seen[:200]

    def _probe(self, **request: object) -> bytes:
        described = self._described
        request |= {"conf": described.conf, "user": described.user, "pool": described.pool}
        command = [described.python, "-I", str(_PROBE)]
        if not os.path.exists(described.conf):  # cinder's container has that and the bindings, but no file of ours.
            command = containers.inside([described.python, "-I", "-c", _PROBE.read_text()], "cinder-volume")
        return run(command, described.timeout_s, msgspec.json.encode(request))
