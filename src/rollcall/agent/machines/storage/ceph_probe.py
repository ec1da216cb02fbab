"""Reads a pool for `rollcall.agent.machines.storage.ceph`: a request as JSON on stdin, the answer as JSON on stdout.

With `images` (their ids) it opens those. Otherwise it lists the pool.

It is a program of its own because Ceph's bindings exist only for the distribution's Python, and because a call to a
cluster that is down never returns. So it imports nothing of Rollcall's, and keeps to Python 3.6.
"""

import contextlib
import json
import re
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import rados
import rbd

THREADS = 8
BY_NAME = "name:"  # In place of an id, which an image of format 1 lacks.
TRASH_ENTRY = struct.Struct("<6xBI")  # After its versions and length: why it is there, and the length of its name.
MIGRATION = 2  # The source of a move, whose destination has the volume.


def look(pool: rados.Ioctx, images: "list[str]", mirrors: "set[str]") -> object:
    """Returns each image's description, None if it is gone, or else why it cannot be opened."""

    def describe(image: str) -> object:
        which = {"name": image[len(BY_NAME) :]} if image.startswith(BY_NAME) else {"image_id": image}
        try:
            # Opened for writing, we would become a watcher ourselves. Locks are ignored: they outlive their owners.
            with rbd.Image(pool, read_only=True, **which) as opened:
                watchers = [watcher["addr"] for watcher in opened.watchers_list()]
                if mirrors.intersection(watchers) and opened.mirror_image_get_info()["primary"]:
                    watchers = [each for each in watchers if each not in mirrors]  # They only read it.
                snapshots = {snapshot["name"]: snapshot["size"] for snapshot in opened.list_snaps()}
                return {"size": opened.size(), "watchers": watchers, "snapshots": snapshots}
        except rbd.ImageNotFound:
            return None
        except rbd.Error as error:
            return str(error)

    with ThreadPoolExecutor(THREADS) as threads:
        return dict(zip(images, threads.map(describe, images)))  # noqa: B905


def listing(pool: rados.Ioctx) -> object:
    """Each image's name, by id. That of one in the trash starts with a slash."""
    names = {image: "/" + name for image, why, name in trash(pool) if why != MIGRATION}
    names.update({image["id"] or BY_NAME + image["name"]: image["name"] for image in rbd.RBD().list2(pool)})
    return names


def trash(pool: rados.Ioctx) -> "list[tuple[str, int, str]]":
    """Returns each image's id, reason and name. The bindings' `trash_list` fails on a reason that it cannot name."""
    found: list[tuple[str, int, str]] = []
    last = ""
    while True:
        with rados.ReadOpCtx() as reading:
            entries, _ = pool.get_omap_vals(reading, last, "id_", 1000)
            try:
                pool.operate_read_op(reading, "rbd_trash")
            except rados.ObjectNotFound:
                return found
            page = list(entries)
        if not page:
            return found
        for last, entry in page:
            why, length = TRASH_ENTRY.unpack_from(entry)
            found.append((last[len("id_") :], why, entry[TRASH_ENTRY.size :][:length].decode(errors="replace")))


def mirrors_of(pool: rados.Ioctx, request: "dict[str, str]") -> "set[str]":
    """Returns the addresses of rbd-mirror's daemons, by the object that they watch. Only Ceph's own tool lists that.

    If it cannot be run, they pass for clients.
    """
    with contextlib.suppress(OSError, subprocess.SubprocessError, rbd.Error):
        if rbd.RBD().mirror_mode_get(pool) != rbd.RBD_MIRROR_MODE_DISABLED:
            login = ["--conf", request["conf"], "--id", request["user"], "--log-file", "", "--admin-socket", ""]
            listed = subprocess.check_output(["rados", *login, "-p", request["pool"], "listwatchers", "rbd_mirroring"])
            return set(re.findall(r"^watcher=(\S+)", listed.decode(), re.MULTILINE))
    return set()


def main() -> None:
    request = json.load(sys.stdin)
    # A client's log file and admin socket would be left behind at every scan.
    quiet = {"log_file": "", "admin_socket": "", "rbd_cache": "false"}
    try:
        cluster = rados.Rados(conffile=request["conf"], rados_id=request["user"], conf=quiet)
        with cluster, cluster.open_ioctx(request["pool"]) as pool:
            answer = look(pool, request["images"], mirrors_of(pool, request)) if "images" in request else listing(pool)
            json.dump(answer, sys.stdout)
    except (rados.Error, rbd.Error) as error:
        sys.exit(f"Ceph: {error}")


if __name__ == "__main__":
    main()
