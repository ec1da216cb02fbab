"""What `rollcall recover` tells the store of itself."""

from types import SimpleNamespace

from rollcall.cli.recover import board
from rollcall.model.recovery import Recovery
from rollcall.model.requests import NoteRecovery


def test_a_long_release_gives_a_sign_of_life_every_minute(monkeypatch):
    now, told = [0], []
    monkeypatch.setattr(board, "time", SimpleNamespace(monotonic=lambda: now[0]))
    client = SimpleNamespace(
        recovery=lambda: Recovery(stage="under-way", steps=[], left_s=0), decide=lambda _: told.append(now[0])
    )
    shown = board.Board(client, NoteRecovery(database="map", machine="m", step="release", state="working", says=""))
    for now[0] in range(0, 150, 15):
        shown.show_time_left()
    assert told == [60, 120]
