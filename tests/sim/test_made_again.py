"""A VM that is made and removed while its agent is down leaves no trace. One request must still make only one."""

import pytest

from rollcall.model.machine import UNCERTAIN
from rollcall.model.tables import pack_attributes
from tests.sim.estates import bare
from tests.sim.stage import acts, delete, rebuilt

OVERLAP = pack_attributes({"migrations": "overlap"})


@pytest.mark.parametrize(
    ("attributes", "is_old"),
    [
        pytest.param("", False, id="the agent remembers"),
        pytest.param(OVERLAP, False, id="under libvirt"),
        pytest.param(OVERLAP, True, id="under libvirt with an old disk"),
        pytest.param("", True, id="with an old disk"),
    ],
)
def test_a_vm_that_came_and_went_while_its_agent_was_down_is_not_made_again(attributes, is_old):
    base = bare(3)
    base["hosts"] = [(*row[:-1], attributes) if row[0] == "hv1" else row for row in base["hosts"]]
    sim = rebuilt(base=base)
    agent = sim.agents["hv1"]
    sim.provision(host="hv1", subnet="wide")
    sim.clock.run(1)
    before, agent.disk_s, agent.scan_s = agent.disk, 0.1, 0.1
    request = sim.clients.provision(host="hv1", subnet="wide")
    made, acting = [], sim.promises.acting
    sim.promises.acting = lambda agent, command, act: (made.append(command.order.resource), acting(agent, command, act))
    sim.wait("the VM", lambda: sim.truth.holders("vms", request.vm), step=0.001)
    agent.kill()
    delete(sim, request.vm, "hv1")
    agent.box.journal[:] = [each for each in agent.box.journal if each[0] != request.vm]
    if is_old:
        agent.swap_disk(before)
    agent.start()
    agent.judged.clear()
    sim.clock.run(10)
    assert made.count(request.vm) == 1 and not sim.truth.holders("vms", request.vm)
    # Only a machine that can prove what has run is asked, once, and it declines. Nothing else is begun.
    asked = [(each.order.again, each.reason.startswith(UNCERTAIN)) for each in agent.judged if each.accepted]
    assert asked == [(True, True)] * bool(attributes) and acts(sim)["create"] - len(asked) == 2
