import pytest

from rollcall.drill import generate, run, sizing
from rollcall.drill.waiting import DrillFailed


@pytest.mark.parametrize(("agents", "per_process", "needed"), [(4200, 1, 8400), (42_000, 20, 6300), (5, 2, 9)])
def test_each_process_needs_its_savers_too(monkeypatch, agents, per_process, needed):
    monkeypatch.setattr(sizing, "_free_processes", lambda: needed)
    sizing.require_threads(agents, per_process)
    monkeypatch.setattr(sizing, "_free_processes", lambda: needed - 1)
    with pytest.raises(DrillFailed, match=f"need {needed:,} processes and threads"):
        sizing.require_threads(agents, per_process)


@pytest.mark.parametrize(
    ("agents", "live_mib", "per_process"),
    [
        pytest.param(4200, 300, 1, id="there is room"),
        pytest.param(4200, 3000, 2, id="processes get half of what the rows leave"),
        pytest.param(4200, 30_000, 132, id="the rows leave nothing, so one process a core"),
        pytest.param(32_000, 0, 6, id="memory alone is short"),
        pytest.param(42_000, 3000, 165, id="the cores are crowded"),
    ],
)
def test_agents_share_processes_by_memory_and_cores(monkeypatch, agents, live_mib, per_process):
    monkeypatch.setattr(sizing, "cores", lambda: 32)
    monkeypatch.setattr(sizing, "_free_processes", lambda: 32_000)
    monkeypatch.setattr(sizing, "free_bytes", lambda: 120 << 30)
    assert sizing.agents_per_process(agents, live_mib << 20, 3) == per_process


@pytest.mark.parametrize("per_process", [None, 1, 100])
def test_a_drill_without_room_for_its_threads_is_refused_before_any_replica_starts(tmp_path, monkeypatch, per_process):
    generate.write(tmp_path / "estate", "small", 1, 0.2, "quiet")
    monkeypatch.setattr(sizing, "_free_processes", lambda: 2)
    said, options = [], run.Options(agents_per_process=per_process)
    drill = run.drill(tmp_path / "estate", tmp_path / "out", options, said.append)
    with pytest.raises(DrillFailed, match="has room for 2") as refusal, drill:
        pass
    assert "rollcall fleet" in refusal.value.next_step
    assert not said and not list(tmp_path.glob("out/logs/replica-*"))
