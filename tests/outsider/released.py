"""The build 0a492a1, whose snapshots, entries and links have the same version numbers as this code's."""

import subprocess
import sys
from pathlib import Path
from random import Random

from tests.outsider.cloud import Cloud, until
from tests.outsider.test_upgrade import padded


def build(folder):
    """Its `src` folder, ready to run."""
    git = ["git", "-C", Path(__file__).parents[2], "archive", "0a492a1", "src", "hatch_build.py", "pyproject.toml"]
    subprocess.run(["tar", "x", "-C", folder], input=subprocess.check_output(git), check=True)
    subprocess.run([sys.executable, folder / "hatch_build.py"], check=True)
    return folder / "src"


def compact(cloud, host):
    """The host reports so much that every replica takes a snapshot, as any store does in time."""

    def snapshots(number):
        return set((cloud.site / f"replica-{number}/data/log").glob("*.snapshot"))

    before = [snapshots(number) for number in cloud.replicas]
    with cloud.editing(host) as tables:
        tables["vms"] = tables.get("vms", []) + padded(Random(1), "pad", host)
    until(lambda: all(snapshots(number) - before[number] for number in cloud.replicas), 180)


class Installed(Cloud):
    """Every program that starts is of the build in `installed`, or of this code if that is None."""

    def __init__(self, folder, installed):
        self.installed = installed
        super().__init__(folder)

    def spawn(self, name, *arguments, source=None):
        super().spawn(name, *arguments, source=source or self.installed)
