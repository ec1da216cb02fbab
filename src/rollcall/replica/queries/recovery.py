"""The steps from the loss to standby. The ledger shows most of them, and `rollcall recover` notes the others."""

from typing import get_args

from rollcall.model.recovery import Recovery, Step, StepState
from rollcall.model.requests import NoteRecovery, StepName
from rollcall.replica.facts.operator import Noted
from rollcall.replica.queries import handback, time_left
from rollcall.replica.queries.afterwards import afterwards
from rollcall.replica.queries.status import needs_roster
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.world import World

ORDER: tuple[StepName, ...] = get_args(StepName)
_TRUSTED_S = 900.0  # A command that was killed cannot say so. After this long the ledger's word goes first.
_TITLES: dict[StepName, str] = {
    "fence": "Order the fence, and find what runs",
    "hold": "Hold the old daemons",
    "hosts": "Confirm the list of hosts",
    "seal": "Decide whether to seal the subnets",
    "queue": "Decide what is in doubt",
    "write": "Close provisioning, and write the export or the repair",
    "place": "Put the database in place",
    "release": "Release the daemons, in watched batches",
}
_REPAIRING = "Close provisioning, and write and verify the repair"
_OWN_TITLES: dict[str, dict[StepName, str]] = {
    "tables": {"write": "Close provisioning, and export", "place": "Reload your database"},
    "map": {"write": _REPAIRING, "place": "Restore the dump, and apply the repair"},
    "openstack": {"write": _REPAIRING, "place": "Put the repaired databases in place"},
}
_Due = tuple[StepName, StepState, str]


def is_quick(world: World) -> bool:
    """Returns whether `recovery` goes through no more hosts than a release has waiting."""
    return not world.state.epoch.has_settled or bool(world.state.handback.release)


def recovery(world: World, with_repair: bool = False) -> Recovery:
    """Returns each step with its state, what the one that is due waits for, and the time left."""
    state, is_open = world.state, world.state.epoch.signed is not None
    has_ended = state.awaits_a_backup and not is_open
    generation = state.epoch.generation if is_open else state.epoch.last_generation
    noted = state.operator.noted if state.operator.noted and state.operator.noted.generation == generation else None
    left_over, noted = afterwards(world, noted), noted if is_open or has_ended else None
    due = None if has_ended else _due(world, noted) if is_open else ("fence", "to-come", "No rebuild has been ordered.")
    titles, reached = _TITLES | _OWN_TITLES.get(noted.note.database if noted else "", {}), len(ORDER)
    steps = [Step(step=name, title=titles[name], state="done") for name in ORDER]
    if due:
        reached = ORDER.index(due[0])
        for step in steps[reached:]:
            step.state = "to-come"
            step.left_s, step.is_bound = _left_s(world, step.step, noted)
        steps[reached].state, steps[reached].waits_for = due[1:]
    if is_open and reached > (place := ORDER.index("seal")) and not state.handback.release:  # That ends every seal.
        count = len(state.operator.sealed)
        steps[place].outcome = f"Subnets sealed: {count:,}." if count else "No subnet is sealed."
    is_early = is_open and not is_quick(world) and not state.handback.closed
    if is_early and reached > (place := ORDER.index("hold")):  # `recover` goes on while its plan is carried out.
        steps[place].outcome = _unfinished(world, "hold")
    lacking, is_none_known = time_left.without_daemons(world) if is_early else ([], False)
    return Recovery(
        stage="ended" if has_ended else "under-way" if is_open else "none",
        steps=steps,
        left_s=sum(step.left_s or 0 for step in steps),
        database=noted.note.database if noted else "",
        machine=noted.note.machine if noted else "",
        noted_at=noted.at if noted else 0,
        beside=noted.note.beside if noted and due and due[0] == noted.note.step else "",
        returned=handing_back.returned(world),
        repair=noted.repair if noted and with_repair else {},
        without_daemons=len(lacking),
        knows_no_daemon=is_none_known,
        afterwards=left_over,
    )


def _due(world: World, noted: Noted | None) -> _Due:
    """Returns the step that is due. An operator may have gone on by hand since `recover` last spoke."""
    back, note = world.state.handback, noted.note if noted else None
    if back.release:
        return _releasing(world, note)
    if note and noted and (ORDER.index(note.step) >= ORDER.index("write") or noted.index > back.closed):
        is_there = note.state != "stopped" and not note.has_left and world.state.at < noted.at + _TRUSTED_S
        was_reopened = note.step in ("place", "release") and not back.closed
        is_there = is_there or (note.step == "hold" and time_left.without_daemons(world)[1])  # Only a person can say.
        if not was_reopened and (is_there or note.step not in ORDER[:3] or _unfinished(world, note.step)):
            return note.step, note.state, note.says
    if back.closed:
        if handback.stage(world) == "draining":
            return "write", "working", "Provisioning is closed. Requests and plans have yet to end."
        return "write", "asking", "Provisioning is closed, and `rollcall recover` has not said that this is written."
    for name in ORDER[ORDER.index(note.step) + 1 if note and note.step in ORDER[:3] else 0 : 3]:
        if why := _unfinished(world, name):
            return name, "working" if name == "fence" else "asking", why
    return "queue", "asking", "Provisioning is open. Run `rollcall recover` to go on."


def _unfinished(world: World, name: StepName) -> str:
    """Returns what the ledger shows that one of the first three steps waits for."""
    if name == "fence":
        return "" if world.state.epoch.has_settled else "Hosts are reporting."
    if name == "hold":
        count = len(world.cover.everyone().unfenced)
        return f"Hosts on which one could still act: {count:,}." * bool(count)
    return "Nothing says that the list of hosts is whole." * needs_roster(world)


def _releasing(world: World, note: NoteRecovery | None) -> _Due:
    release, passed = world.state.handback.release, len(world.state.handback.released)
    assert release
    if release.stop:
        return "release", "stopped", f"The hand-back has stopped: {release.stop.why}."
    if release.is_over:
        return "release", "asking", "Every host that can be released has been, and the store was told to stay."
    counts = f"Released: {passed:,}. Being watched: {len(release.watched_hosts):,}. To come: {len(release.waiting):,}."
    if not release.control_plane:
        return "release", "working", counts
    if note and note.has_left and world.state.operator.noted and world.state.operator.noted.index > release.began:
        return "release", "stopped", f"{counts} No batch begins until `rollcall recover` runs again."
    if release.to_close:
        return "release", "working", f"{counts} The held hosts are being taken from the scheduler."
    has_started = passed or any(batch.at_work for batch in release.batches.values()) or not release.watch_s
    return "release", "working", counts + " Start your control plane now, if it does not run." * (not has_started)


def _left_s(world: World, name: StepName, noted: Noted | None) -> tuple[float | None, bool]:
    """Returns a step's estimate, and whether that is a bound."""
    state, note = world.state, noted.note if noted else None
    trial = state.standby.trial or (state.standby.interrupted[3] if state.standby.interrupted else None)
    if name == "write" and trial and (took_s := trial.took_s):
        is_at_it = noted and note and (note.step, note.state) == ("write", "working")
        return max(took_s - (state.at - noted.at if noted and is_at_it else 0), 0), False
    if name != "release" or not state.epoch.has_settled:
        return None, False
    if release := state.handback.release:
        found = time_left.of_the_release(world, release)
    else:
        terms = note and time_left.Pace(note.watch_s, note.control_plane, note.by_evidence)
        found = time_left.before_the_release(world, time_left.with_daemons(world), terms or time_left.usual_pace(world))
    return found.seconds, found.is_bound
