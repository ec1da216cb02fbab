"""What the mix `standby` has found."""

from rollcall.model.machine import Change
from rollcall.replica.decide import history
from tests.sim import estates
from tests.sim.simulation import Simulation
from tests.sim.truth import merged


def test_a_restarted_agent_brings_back_no_state_that_history_has_dropped(monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 1)
    monkeypatch.setattr(history, "_STEP", 1)
    estate = merged(estates.bare(), estates.guest("web", "hv1"), estates.guest("other", "hv3"))
    sim = Simulation(estate, estates.backup_of(estate)).start().rebuild()
    boxes, agent = sim.truth.boxes, sim.agents["hv2"]
    sim.plane.move("web", boxes["hv1"], boxes["hv2"], "live")
    sim.clock.run(3)
    sim.plane.delete("other", boxes["hv3"])
    sim.wait("its arrival to be dropped", lambda: len(sim.world.claims.find("vms", ("web",))) == 1)
    agent.kill()
    sim.truth.change(boxes["hv2"], Change(removed=boxes["hv2"].vm("web")), "web")
    boxes["hv2"].journal.pop()  # The machine remembers its arrival, and not its end.
    agent.start()
    sim.wait("it to be gone", lambda: sim.read("vm", "web").startswith("absent"))
    assert [claim.row.power for claim in sim.world.claims.find("vms", ("web",))] == ["running"]
