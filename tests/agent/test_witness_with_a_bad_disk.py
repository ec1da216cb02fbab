"""The store takes a fit host's last answer as proof that it has synced. See journal/bugs/unsynced-witness.md."""

import pytest

from rollcall.agent.core.effects import Save
from rollcall.agent.memory import NOTES_FILE, NoteFiles
from rollcall.model.protocol.agent import Call, Position, Report
from tests.agent.test_guards import started


@pytest.mark.parametrize("cure", ["the disk has room again", "a restart", "an earlier save ends"])
def test_a_host_that_answered_unsynced_is_not_fit_again_until_it_has_synced(cure):
    def call():
        session, round = agent.core.lines[0].session.number, world.store.call()
        agent.hear(Call(session, round, Position(round, agent.disk.position.nonce)))
        return round

    world, agent = started()
    if cure == "an earlier save ends":
        agent.holding = (Save,)
        call()
        world.run(20)
    else:
        agent.disk_error = "full"
    round = call()
    world.run(1)
    assert agent.core.lines[0].session.unfit and world.store.answered(round)

    agent.disk_error, agent.holding = "", (Save,)
    if cure == "a restart":
        agent.restart()
    elif agent.held:
        agent.finish(agent.held.popleft())
    world.run(5)
    assert agent.disk.position.index < round and world.store.logged(Report)[-1].unfit
    agent.release()
    world.run(5)
    assert agent.disk.position.index >= round and not world.store.logged(Report)[-1].unfit


def test_a_second_copy_that_failed_is_written_at_the_next_save(tmp_path):
    (state := tmp_path / "state").mkdir()
    (full := (tmp_path / NOTES_FILE).with_suffix(".new")).symlink_to("/dev/full")
    (kept := NoteFiles(state, tmp_path)).write(notes := (("r", "a note"),))
    full.unlink()
    kept.write(notes)
    (state / NOTES_FILE).unlink()
    assert NoteFiles(state, tmp_path).read() == notes
