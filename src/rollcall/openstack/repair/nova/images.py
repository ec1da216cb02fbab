"""Which image a VM's root disk was made from.

A domain names its VM's image, or else the snapshot from which the VM was unshelved. A qcow2 disk settles it: it rests
on a file in nova's cache that is named after the image. On a host that lacks that file, nova fills it from whichever
image the record names, for this VM and for every later one.
"""

import hashlib
from collections.abc import Iterable

from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.instances import Disk, disks


class Images:
    def __init__(self, named: Iterable[str]) -> None:
        self._by_file = {hashlib.sha1(id.encode(), usedforsecurity=False).hexdigest(): id for id in set(named) if id}

    def under(self, vm: Fact) -> str:
        """The image that the disk is seen to rest on, if any record or domain names it."""
        return self._by_file.get(_own_disk(vm).base, "") if vm["image"] else ""


def has_base(vm: Fact) -> bool:
    return bool(vm["image"] and _own_disk(vm).base)


def is_newer_than(vm: Fact, launched_at: str) -> bool:
    """Whether nova wrote the domain after that launch. A rebuild and an unshelving both end with a new launch."""
    return bool(launched_at) and vm["created"] > launched_at


def is_older_than(vm: Fact, launched_at: str) -> bool:
    """Then it is the domain of that launch. If either time is missing, it is neither older nor newer."""
    return bool(vm["created"]) and vm["created"] <= launched_at


def _own_disk(vm: Fact) -> Disk:
    """By its name, since a rescue puts another disk first."""
    return next((disk for disk in disks(vm) if disk.source.endswith("/disk") and not disk.volume), Disk())
