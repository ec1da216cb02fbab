"""Reads a pool for `rollcall.agent.machines.storage.ceph`: a request as JSON on stdin, the answer as JSON on stdout.

With `images` (their ids) it opens those. Otherwise it lists the pool.

It is a program of its own because Ceph's bindings exist only for the distribution's Python, and because a call to a
cluster that is down never returns. So it imports nothing of Rollcall's, and keeps to Python 3.6.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

import rados
import rbd

THREADS = 8
BY_NAME = "name:"  # In place of an id, which an image of format 1 lacks.


def look(pool: rados.Ioctx, images: "list[str]") -> object:
    def describe(image: str) -> object:
        which = {"name": image[len(BY_NAME) :]} if image.startswith(BY_NAME) else {"image_id": image}
        try:
            # Opened for writing, we would become a watcher ourselves. Locks are ignored: they outlive their owners.
            with rbd.Image(pool, read_only=True, **which) as opened:
                watchers = [watcher["addr"] for watcher in opened.watchers_list()]
                snapshots = {snapshot["name"]: snapshot["size"] for snapshot in opened.list_snaps()}
                return {"size": opened.size(), "watchers": watchers, "snapshots": snapshots}
        except rbd.ImageNotFound:
            return None

    with ThreadPoolExecutor(THREADS) as threads:
        return dict(zip(images, threads.map(describe, images)))  # noqa: B905


def listing(pool: rados.Ioctx) -> object:
    """Each image's name, by id. That of one in the trash starts with a slash."""
    names = {image["id"]: "/" + image["name"] for image in rbd.RBD().trash_list(pool)}
    names.update({image["id"] or BY_NAME + image["name"]: image["name"] for image in rbd.RBD().list2(pool)})
    return names


def main() -> None:
    request = json.load(sys.stdin)
    # A client's log file and admin socket would be left behind at every scan.
    quiet = {"log_file": "", "admin_socket": "", "rbd_cache": "false"}
    try:
        cluster = rados.Rados(conffile=request["conf"], rados_id=request["user"], conf=quiet)
        with cluster, cluster.open_ioctx(request["pool"]) as pool:
            json.dump(look(pool, request["images"]) if "images" in request else listing(pool), sys.stdout)
    except (rados.Error, rbd.Error) as error:
        sys.exit(f"Ceph: {error}")


if __name__ == "__main__":
    main()
