"""Keeps nova from erasing base images on shared storage: see `image_cache`. Its arguments are nova's process, its
folder of instances, the name of the cache in it, and `shared` if that is on a file server. With `renew` instead, it
dates only the images, and only while some host has yet to run nova's task again.
On storage that no other host uses it only touches the images that disks rest on, as nova does for the VMs that it
knows, and renews that for a year.

It is a program of its own, because a dead file server can hold it for ever, and because it acts as nova or a file's
owner: a server may give root no rights, and a file of root's would shut nova out.
It imports only the standard library.
"""

import contextlib
import fcntl
import glob
import json
import os
import stat
import struct
import sys
import time
from collections.abc import Iterator

_USERS, _LOCK = "compute_nodes", "locks/nova-storage-registry-lock"
_MARK = "locks/rollcall-keeps-bases"
_AHEAD_S = 365 * 86_400
_SKEW_S = 86_400  # No host's clock is so far ahead.


def _become(user: int, group: int) -> None:
    if not os.getuid():
        os.seteuid(0)
        os.setegid(group)
        os.seteuid(user)


def _users() -> dict[str, float]:
    """Returns when each host last said that it uses this storage. nova too takes a damaged file for an empty one."""
    with contextlib.suppress(FileNotFoundError, ValueError), open(_USERS) as file:
        return dict(json.load(file))
    return {}


def _keep_users(until: float, enough: float) -> None:
    """Takes nova's lock only if it must write, since a nova that is held may have that."""
    if all(at > enough for at in _users().values()):
        return
    with open(_LOCK, "a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        with open(new := f"{_USERS}.rollcall", "w") as file:
            json.dump(dict.fromkeys(_users(), until), file)
            file.flush()
            os.fchmod(file.fileno(), stat.S_IMODE(os.stat(_USERS).st_mode))
            os.fsync(file.fileno())
        os.replace(new, _USERS)


def _bases_of(folder: str) -> Iterator[str]:
    """Yields the name of the file that each qcow2 disk in a VM's folder rests on."""
    for path in glob.glob(os.path.join(glob.escape(folder), "disk*")):
        with contextlib.suppress(OSError, struct.error), open(path, "rb") as disk:
            magic, place, size = struct.unpack(">4s4xQI", disk.read(20))
            if magic == b"QFI\xfb" and place < 1 << 21:  # A raw disk's guest may write anything here.
                yield os.path.basename(os.fsdecode(os.pread(disk.fileno(), min(size, 1023), place)))


def _touch_bases(images: dict[str, os.stat_result], begins: bool) -> None:
    """Does so for a hold, which leaves its mark in nova's folder of locks, or where there is one."""
    if not begins and os.path.getmtime(_MARK) < time.time() - _AHEAD_S:
        return
    used = {name for each in os.scandir() if each.is_dir() for name in _bases_of(each.name)}
    for path, found in images.items():
        if os.path.basename(path) in used and found.st_mtime < time.time():
            _become(found.st_uid, found.st_gid)
            with contextlib.suppress(FileNotFoundError):
                os.utime(path)
    if begins:
        locks = os.stat(os.path.dirname(_MARK))
        _become(locks.st_uid, locks.st_gid)
        with open(_MARK, "w"):
            os.utime(_MARK)


def main(pid: str, instances: str, cache: str, kind: str) -> None:
    until, enough = time.time() + _AHEAD_S, time.time() + _AHEAD_S / 2
    with open(f"/proc/{pid}/status") as status:
        nova = [int(line.split()[-1]) for line in status if line.startswith(("Uid:", "Gid:"))]
    if not os.getuid():
        os.chroot(f"/proc/{pid}/root")
    _become(*nova)
    try:
        os.chdir(instances)
        images = {each.path: each.stat() for each in os.scandir(cache) if each.is_file()}
    except FileNotFoundError:
        return
    is_alone = kind == "local" and len(_users()) < 2  # A host may itself serve its folder to others.
    if is_alone or (kind == "renew" and all(at < time.time() + _SKEW_S for at in _users().values())):
        with contextlib.suppress(OSError):  # A full disk must not keep the host held.
            _touch_bases(images, begins=is_alone)
        return
    users = os.stat(_USERS) if os.path.exists(_USERS) and kind != "renew" else None
    for path, found in images.items():
        if found.st_mtime < enough:
            _become(found.st_uid, found.st_gid)
            with contextlib.suppress(FileNotFoundError):
                os.utime(path, (found.st_atime, until))
    if users:
        _become(users.st_uid, users.st_gid)
        os.makedirs(os.path.dirname(_LOCK), exist_ok=True)
        _keep_users(until, enough)


if __name__ == "__main__":
    try:
        main(*sys.argv[1:])
    except OSError as error:
        sys.exit(str(error))
