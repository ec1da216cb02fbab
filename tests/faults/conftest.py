import contextlib

import pytest

from tests.drill.handmade import backup_of, cloud, write_estate
from tests.faults.rig import running, until


@contextlib.contextmanager
def rebuilt(folder):
    """The handmade cloud, settled. No replica may log a traceback meanwhile."""
    estate = write_estate(folder / "estate", cloud(), backup_of(cloud()))
    with running(estate, folder / "logs", gateways=1) as rig:
        rig.rebuild()  # It does not wait for an agent that is just changing gateways.
        until(lambda: all(host.status in ("reported", "covered") for host in rig.client.hosts()), "every host's report")
        yield rig
        assert [number for number in range(3) if "Traceback" in rig.log(number)] == []


@pytest.fixture
def rig(tmp_path):
    with rebuilt(tmp_path) as own:
        yield own


@pytest.fixture(scope="module")
def shared_rig(tmp_path_factory):
    with rebuilt(tmp_path_factory.mktemp("shared")) as shared:
        yield shared
