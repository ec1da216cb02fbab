"""Volumes that are files in a shared folder. Its server does not say who uses one, so the hypervisors must.

See journal/shared-folders.md.
"""

import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec

from rollcall.agent.machines import paths, programs, settings
from rollcall.agent.machines.hypervisor import disks
from rollcall.agent.machines.source import Reading, Source
from rollcall.agent.machines.storage import folder_probe
from rollcall.agent.machines.storage.clients import add_volume
from rollcall.agent.machines.storage.folder_probe import Answer, Entry, Header, Request
from rollcall.agent.machines.storage.mounts import Mounts
from rollcall.model.ids import UUID
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.made_up import FILE
from rollcall.model.signed import Action
from rollcall.model.tables import Tables

GRANT_S = 60  # There is no export to make. A granted one is only remembered, until its VM has had time to appear.
_PROGRAM = f"import sys; sys.path[:] = sys.argv[1:]; from {folder_probe.__name__} import main; main()"
_NO_IMAGE = re.compile(r".*\.(iso|xml|json|ya?ml|txt|md|conf|cfg|log|sh|info|lock|sha\d*|md5)")


class Folder(Source):
    actions = ("export", "unexport")
    may_act_late = False

    def __init__(self, host: str, described: settings.Folder, state: Path) -> None:
        self._host, self._described = host, described
        before, _, after = described.name.partition("{volume}")
        self._pattern = re.compile(f"{re.escape(before)}(.+){re.escape(after)}", re.DOTALL)
        self._headers: dict[str, Header] = {}  # By each file's path below the folder.
        self._files: dict[str, str] = {}  # By volume, at the last reading.
        self._grants: dict[tuple[str, str], float] = {}  # Volume and client -> when it lapses.
        self._must_reread = self._was_mounted = False
        self._mounts = Mounts(state)

    def reread(self) -> None:
        self._must_reread = True

    def read(self) -> Reading:
        reading, answer, now = Reading(self._host), self._look(is_whole=self._must_reread), time.monotonic()
        self._must_reread, reading.tables["volumes"] = False, []
        self._files, doubts = self._volumes(answer.files)
        for volume, name in self._files.items():
            self._add(reading, volume, answer.files[name], doubts.get(name, ""))
        self._grants = {key: until for key, until in self._grants.items() if now < until and key[0] in self._files}
        for volume, client in self._grants:
            if not (client == self._host and self._files[volume] in doubts):
                reading.add("exports", {"volume": volume, "client": client})
        links = {name: each.trouble for name, each in answer.files.items() if _leads_to_another_folder(each)}
        for name, why in sorted((answer.unread | links).items()):
            reading.doubt("volumes", f"{os.path.join(self._described.path, name)} may hide volumes: {why}.")
        return reading

    def offers(self, action: Action, rows: Tables) -> bool:
        return action in self.actions and any(row[0] in self._files for row in rows.get("exports", ()))

    def act(self, action: Action, rows: Tables) -> None:
        volume, _, client, _ = rows["exports"][0]
        if action == "unexport":
            self._grants.pop((volume, client), None)
            return
        try:
            answer = self._look(is_whole=True, lock_of=(name := self._files[volume]))
        except Blind as error:
            raise ActionFailed(str(error)) from error
        files, doubts = self._volumes(answer.files)
        if why := doubts.get(name) if files.get(volume) == name else "it has been removed":
            raise ActionFailed(f"volume {volume} cannot be given out, since {why}")
        if answer.is_locked:
            raise ActionFailed(f"a running guest has locked the file of volume {volume}")
        self._grants[volume, client] = time.monotonic() + GRANT_S

    def _look(self, *, is_whole: bool, lock_of: str = "") -> Answer:
        path, known = self._described.path, {name: each.stamp for name, each in self._headers.items()}
        request = msgspec.json.encode(Request(path, known, is_whole, lock_of))
        try:
            output = programs.run([sys.executable, "-ISc", _PROGRAM, *sys.path], self._described.timeout_s, request)
        except programs.ProgramFailed as error:
            raise Blind(f"cannot read {path}: {str(error).removeprefix(sys.executable + ' ')}") from error
        answer = msgspec.json.decode(output, type=Answer)
        if why := answer.unread.get(""):
            raise Blind(f"cannot read {path}: {why}")
        top = paths.resolved("", path, disks.shared_mounts_of("self").__contains__)
        is_mounted = not disks.is_local_file(top, "self")
        if not is_mounted and (self._was_mounted or not answer.files):
            raise Blind(f"{path} is no longer mounted" if self._was_mounted else f"{path} is empty, as if not mounted")
        self._was_mounted = is_mounted
        missing = self._mounts.missing(top, answer, self._described.name.partition("{volume}")[0])
        headers = ((name, each.header or self._headers.get(name)) for name, each in answer.files.items())
        self._headers = {name: header for name, header in headers if header}
        return msgspec.structs.replace(answer, unread=answer.unread | missing)

    def _volumes(self, files: dict[str, Entry]) -> tuple[dict[str, str], dict[str, str]]:
        """Returns each volume's file, and why any file may not be given out."""
        doubts = {name: each.trouble for name, each in files.items() if each.trouble}
        doubts |= {each.target: f"{name} is a link to it" for name, each in files.items() if each.target}
        novas = (name for name in files if disks.is_in_novas_folder(os.path.join(self._described.path, name)))
        doubts |= dict.fromkeys(novas, "it may be one of nova's own disks")
        by_last_part: dict[str, list[str]] = {}
        for name in files:
            by_last_part.setdefault(os.path.basename(name), []).append(name)
        for name, header in self._headers.items():
            doubts |= {name: f"it cannot be read: {header.trouble}"} if header.trouble else {}
            for base in header.rests_on:  # Its path may be another machine's, so only its last part is sure.
                doubts |= dict.fromkeys(by_last_part.get(os.path.basename(base), ()), f"{name} rests on it")
        named = {name: id for name in sorted(files) if (id := self._id_of(name, files[name]))}
        for name in files:  # As cinder keeps a snapshot in `volume-ID.SNAPSHOT`, which then has the newest data.
            if (main := name.rpartition(".")[0]) in named and re.fullmatch(f"volume-{UUID}", os.path.basename(main)):
                named.pop(name, None)
                doubts |= {} if name.endswith(".info") else {main: f"{name} is a part of it"}
        copies = Counter(named.values())
        doubts |= {name: "another file has the same id" for name, id in named.items() if copies[id] > 1}
        return {id: name for name, id in named.items()}, doubts

    def _id_of(self, name: str, entry: Entry) -> str:
        """Returns nothing for a file that is no volume. Hypervisors know one with cinder's name by its UUID."""
        found = self._pattern.fullmatch(name)
        if not found or entry.trouble == "it is a link to a folder" or _NO_IMAGE.fullmatch(found[1]):
            return ""
        return cinders[1] if (cinders := re.fullmatch(f"volume-({UUID})", os.path.basename(name))) else found[1]

    def _add(self, reading: Reading, volume: str, entry: Entry, doubt: str) -> None:
        described, name = self._described, self._files[volume]
        about = {"backend": "folder", "exports": "unlisted", FILE: name, "unopened": doubt}
        if folder := described.mounted_at or described.path * self._was_mounted:
            about["source"] = os.path.join(folder, name)
        size = self._size(name, entry)
        if size is None:
            reading.add("volumes", about | {"volume": volume, "unseen": "multiattach project size_gb"})
        else:
            add_volume(reading, volume, size, set(), **about)
        if doubt:
            reading.add("exports", {"volume": volume, "client": self._host, "cannot": "unexport"})

    def _size(self, name: str, entry: Entry) -> int | None:
        """A guest can write any header to a raw volume, so only the settings or the name give a format."""
        if not (header := self._headers.get(name)) or header.trouble:
            return None
        format = self._described.format or name.rpartition(".")[2]
        if format == "raw" or not (header.is_image or format == "qcow2"):
            return entry.size
        return header.qcow2_size if format == "qcow2" else None


def _leads_to_another_folder(entry: Entry) -> bool:
    return entry.trouble == "it is a link to a folder" and entry.target.split("/")[0] == ".."
