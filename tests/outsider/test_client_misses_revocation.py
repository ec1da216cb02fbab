"""A client refuses a revoked server from its next contact with an honest one, also after the store was restored."""

import shutil

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow


def restart(cloud, between):
    for number in cloud.replicas:
        cloud.kill(number)
    for number in cloud.replicas:
        between(cloud.site / f"replica-{number}", cloud.folder / f"copy-{number}")
    cloud.start(*cloud.replicas)
    cloud.ready()


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"))


def revoke(cloud, serial):
    """Returns how many revocations the reading client remembers after its next contact."""

    def counts():
        return [len(cloud.read(number, "revocations")) for number in cloud.replicas]

    before = counts()
    cloud.cli("revoke", serial)
    wait(lambda: all(now > then for _ in range(10) for now, then in zip(counts(), before, strict=True)))
    for _ in range(3):
        cloud.cli("hosts", "--config", cloud.site / "clients/read/client.toml")
    return len(list(cloud.site.glob("clients/read/credentials/revocations/*.json")))


@pytest.mark.parametrize("restored", [True, False])
def test_it_learns_a_second_revocation(tmp_path, restored):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        restart(cloud, copy)
        first = revoke(cloud, "a1")
        restart(cloud, lambda live, kept: restored and copy(kept, live))
        assert (first, revoke(cloud, "b2")) == (1, 2)
