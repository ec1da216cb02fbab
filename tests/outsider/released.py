"""The build 0a492a1, whose snapshots, entries and links have the same version numbers as this code's."""

from random import Random

from tests.outsider import releases
from tests.outsider.cloud import Cloud, until
from tests.outsider.test_upgrade import padded


def build(folder):
    """Its `src` folder, ready to run."""
    return releases.build("0.5.0", folder)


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
