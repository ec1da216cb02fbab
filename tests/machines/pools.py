"""A stand-in for a Ceph pool."""

import json
import sys

from tests.machines.samples import find

PROBE = """
import json, sys, time
request, pool = json.load(sys.stdin), json.load(open(sys.argv[0] + ".json"))
with open(sys.argv[0] + ".opened", "a") as opened:
    opened.write("".join(image + " " for image in request.get("images", ())))
time.sleep(pool["pause_s"] * ("images" in request))
size, pool = pool["size"], pool["images"]
seen = {image: {"size": size, "watchers": pool[image]} for image in request.get("images", ())}
json.dump(seen if "images" in request else {image: "volume-" + image for image in pool}, sys.stdout)
"""


class FakePool:
    """Stands in for Ceph's Python, and notes which images are opened."""

    def __init__(self, machine, folder, **source):
        self._python = folder / "python"
        self._python.write_text(f"#!{sys.executable}\n{PROBE}")
        self._python.chmod(0o700)
        self.agent = machine({"type": "rbd", "pool": "volumes", "python": str(self._python)} | source, kind="storage")

    def has(self, size=1, pause_s=0, **watchers):
        found = {image: [f"{address}:0/1" for address in addresses] for image, addresses in watchers.items()}
        new = self._python.with_suffix(".new")
        new.write_text(json.dumps({"images": found, "size": size, "pause_s": pause_s}))
        new.replace(self._python.with_suffix(".json"))

    def opened(self):
        log = self._python.with_suffix(".opened")
        images = sorted(log.read_text().split())
        log.unlink()
        return images

    def exports(self):
        return {(each["volume"], each["client"]) for each in find(self.agent.scan().whole, "exports")}
