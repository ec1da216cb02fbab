"""What the operator's settings say of disks: which volume a path is, and which paths are none."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from glob import escape
from pathlib import Path
from urllib.parse import quote

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import disks
from rollcall.agent.machines.hypervisor.disks import Disk
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.model.made_up import GUESSED


@dataclass(frozen=True)
class Naming:
    pattern: str = ""  # Where this host looks for `{volume}`.
    plain: tuple[str, ...] = ()

    @classmethod
    def of(cls, described: settings.Libvirt) -> "Naming":
        roots = [str(Path(escape(kept.folder), "rollcall-*.qcow2"))] if (kept := described.root_disks) else []
        return cls(described.volumes.source if described.volumes else "", (*described.plain_disks, *roots))

    def mark(self, domain: Domain) -> Domain:
        """Call again once more has been found behind its disks."""
        if not (self.pattern or self.plain):
            return domain
        is_novas, tops = domain.manager == "nova", dict[tuple[str, str], Disk]()
        for disk in (*domain.disks, *(domain.dormant or ()), *domain.further_disks):
            top = tops.get((disk.device, disk.top))
            disk.is_plain = bool(top and top.is_plain) or any(fnmatchcase(disk.source, each) for each in self.plain)
            if not disk.top:
                tops[disk.device, disk.name] = disk
            if disk.volume or disk.is_plain or (is_novas and disks.is_novas_own(disk)):
                continue
            if disk.kind in ("disk", "lun") and not (disk.top or disk.is_open):
                disk.volume = self._id_of(disk)
            elif disk.role == "backing-store" and not disk.is_template:
                disk.is_template = bool(self._id_of(disk) or (top and disk.is_template_of(top)))
        return domain

    def possible_volumes(self, domain: Domain) -> Iterator[str]:
        """The ids of those that it may be using, beyond its attachments."""
        for disk in (*domain.disks, *(domain.dormant or ()), *domain.further_disks):
            if disks.is_held_by_name(disk):
                yield from disks.possible_ids(disk, self.pattern)
            if (id := self._id_of(disk)) and id != disk.volume:
                yield quote(id)
            if not id and disk.volume and disk.serial and domain.manager != "nova":
                yield from self._despite_serial(domain, disk)

    def _despite_serial(self, domain: Domain, disk: Disk) -> Iterator[str]:
        """Only nova keeps serials true. Anyone else may make one up, or keep it when the disk gets another image."""
        if domain.created and disk.stored_as != disk.volume:
            ids = {quote(disk.stored_as)} if disk.stored_as else disks.possible_ids(disk, self.pattern)
            yield from ids - {quote(disk.volume)}
        if disk.is_known_only_by_serial:
            source = disks.behind_links(disk.source, disks.shared_mounts()) if disk.protocol == "file" else disk.source
            if disks.unmatched([replace(disk, volume="", serial="", source=source)], is_novas=False):
                yield GUESSED + disk.serial

    def _id_of(self, disk: Disk) -> str:
        """The volume for which this host would give a new VM the very same image."""
        if not self.pattern:
            return ""
        source = disk.path or disk.source
        pairs = [(self.pattern, source)]
        if self.pattern.startswith("/") and source.startswith("/"):
            shared = disks.shared_mounts()
            pairs.append((disks.behind_links(self.pattern, shared), disks.behind_links(source, shared)))
        for pattern, name in pairs:
            before, *after = map(re.escape, pattern.split("{volume}"))
            if after and (found := re.fullmatch(before + "([^/@]+)" + r"(?:\1)".join(after), name)):
                return found[1]
        return ""
