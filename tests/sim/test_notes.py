"""A host's copies of its reservations are on its disk before anyone builds on them."""

from msgspec.structs import replace

from rollcall.agent.memory import NOTES_FILE, NoteFiles, StateFile
from tests.sim import estates
from tests.sim.agents import OLD_MEMORY
from tests.sim.scheduler import Scheduler
from tests.sim.simulation import Simulation


def test_a_reservation_is_confirmed_only_once_its_host_has_saved_it():
    sim = Simulation(estates.bare(), estates.backup_of(estates.bare())).start().rebuild()
    scheduler, agent = Scheduler(sim, 1), sim.agents["hv1"]
    scheduler._later, agent.disk_full = lambda *_: None, True
    scheduler.reserve(False, vcpus=1, ram_mb=1, subnet="flat", host="hv1")
    (booking,) = scheduler.bookings
    sim.clock.run(3)
    assert not booking.answer and [each.state for each in sim.reader().reservations()] == ["uncertain"]
    agent.disk_full = False
    sim.wait("the answer", lambda: booking.answer)
    assert dict(agent.disk.notes).keys() == {booking.request.request}
    scheduler.cancel(booking)
    sim.wait("the copy to go", lambda: not agent.disk.notes)


def test_notes_of_any_size_outlast_the_agent_and_their_loss_costs_no_other_memory(tmp_path):
    memory = replace(OLD_MEMORY, notes=(("first", "x" * 10_000), ("second", "y")))
    StateFile(tmp_path).write(memory)
    (credentials := tmp_path / "credentials").mkdir()
    NoteFiles(tmp_path, credentials).write(memory.notes)
    for folder in (tmp_path, credentials):  # Each copy mends the other.
        (folder / NOTES_FILE).write_text("{")
        files = NoteFiles(tmp_path, credentials)
        assert files.read() == memory.notes
        assert StateFile(tmp_path).read() == OLD_MEMORY
        files.write(memory.notes)
    files.write(())
    assert NoteFiles(tmp_path, credentials).read() == ()
