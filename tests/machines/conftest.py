import pytest

from rollcall.agent.machines import open_machine
from rollcall.common.config import AgentConfig


@pytest.fixture
def machine(tmp_path_factory):
    """Opens host h1 with these sources. It looks for no legacy daemon, so it cannot touch one that runs here."""

    state = tmp_path_factory.mktemp("state")

    def build(*sources, **table):
        table = {"kind": "hypervisor", "legacy": [], "sources": list(sources)} | table
        return open_machine(AgentConfig(host="h1", gateways=[], machine=table, state=state))[0]

    return build
