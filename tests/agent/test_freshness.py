"""A machine that may have forgotten a later store acts only on a fresh signature."""

import os
import shutil

import pytest
from msgspec.structs import replace

from rollcall.agent import kernel_copy
from rollcall.agent.core import memory
from rollcall.agent.core.effects import Now
from rollcall.agent.core.freshness import Freshness
from rollcall.model.protocol.agent import AWAITS_SIGNATURE, Declined, Position, Report
from rollcall.model.signed import Generation, sign
from tests.agent.fakes import DAY, OPERATOR, TODAY
from tests.agent.test_guards import CREATE, STRANGER, approved, ask, started


def booted(world, agent, at, kernel="second"):
    """`at` is by the agent's clock."""
    world.unix_offset, agent.kernel = at, kernel
    agent.restart()
    world.run()


def obedient():
    world, agent = started()
    world.run(20)
    booted(world, agent, TODAY - 10, "first")
    world.run(70)
    assert agent.disk.kernel == "first"
    return world, agent


def signed(world, at, number=100):
    world.store.generation = sign(Generation(number, "ours", at), OPERATOR)
    world.store.grant()
    world.run()


@pytest.mark.parametrize("number", [100, 101], ids=["renewed", "advanced"])
@pytest.mark.parametrize("mishap", ["rebooted", "reinstalled", "enrolled later", "obeyed another site"])
def test_it_reports_but_does_nothing_until_the_operator_signs(mishap, number):
    world, agent = obedient()
    if mishap in ("reinstalled", "enrolled later"):
        agent.disk = None
    if mishap in ("rebooted", "reinstalled"):
        booted(world, agent, TODAY + 5)
    agent.enrolled_at = (TODAY + 5) * (mishap == "enrolled later")
    agent.in_kernel = sign(Generation(7, "other", TODAY + 5), STRANGER) if mishap == "obeyed another site" else None
    for _ in range(2):
        agent.restart()
        world.run(70)
        assert ask(world, agent, CREATE) == ask(world, agent, approved(agent)) == "stale-signature"
        assert world.store.logged(Report)[-1].unfit == AWAITS_SIGNATURE and not agent.machine.acts
    signed(world, TODAY + 6, number)
    assert ask(world, agent, CREATE) == "" and not world.store.logged(Report)[-1].unfit


@pytest.mark.parametrize("ahead_s", [0, 30 * DAY, -30 * DAY])
def test_a_restart_or_a_later_generation_needs_nobody_whatever_the_clock_does(ahead_s):
    world, agent = obedient()
    agent.in_kernel = world.store.generation
    booted(world, agent, TODAY - 10 + ahead_s, "first")
    assert not world.store.logged(Report)[-1].unfit
    signed(world, TODAY + 1, 101)
    assert ask(world, agent, CREATE) == ""


def test_a_host_that_booted_before_the_signature_needs_nobody():
    world, agent = obedient()
    booted(world, agent, TODAY - 5)
    assert ask(world, agent, CREATE) == ""


@pytest.mark.parametrize("ahead_s", [3600, -3600, -TODAY])
def test_a_wrong_clock_after_a_reboot_neither_passes_an_old_signature_nor_bars_a_new_one(ahead_s):
    world, agent = obedient()
    booted(world, agent, TODAY + 5 + ahead_s)
    assert ask(world, agent, CREATE) == "stale-signature"
    signed(world, TODAY + 6)
    assert ask(world, agent, CREATE) == ""


def test_the_fullest_memory_fits_its_page():
    creates = tuple((f"{n:0{memory.MAX_ID_BYTES - 2}}", False) for n in range(memory.MAX_CREATES))
    signature = sign(Generation(2**63 - 1, "s" * 32, TODAY + 0.123456), OPERATOR)
    full = memory.Memory(2**63 - 1, "s" * 32, Position(2**63, bytes(32), bytes(32)), 2**63, creates, 2**63, signature)
    full = replace(full, permits=("p" * 40,) * memory.MAX_PERMITS, kernel=Freshness("k" * 36, 0, TODAY + 0.123).kernel)
    full = replace(full, revocable="r" * 32, released_at=(2**63 - 1, 2**63))
    assert memory.decode(memory.encode(0, full)).memory == full


def test_the_witness_is_kept_in_no_folder_that_another_may_have_put_there(tmp_path, monkeypatch):
    places = [tmp_path / name for name in ("missing", "planted", "sound")]
    for place in places[1:]:
        place.mkdir()
    (places[1] / f"rollcall-agent-{os.geteuid()}").symlink_to(places[1])
    monkeypatch.setattr(kernel_copy, "PLACES", places)
    kernel_copy.find(tmp_path / "credentials").write(generation := sign(Generation(7, "ours", TODAY), OPERATOR))
    assert kernel_copy.find(tmp_path / "credentials").read() == generation
    assert kernel_copy.find(tmp_path / "another").read() is None
    assert list(places[2].rglob("generation.json")) and len(list(places[1].iterdir())) == 1


@pytest.mark.parametrize(
    ("key", "number", "later_s", "stays"),
    [(STRANGER, 200, -5, False), (STRANGER, 1, 5, True), (OPERATOR, 1, 5, False), (OPERATOR, 200, -5, True)],
)
def test_a_waiting_host_keeps_the_later_of_two_generations(tmp_path, key, number, later_s, stays):
    (tmp_path / "operator.pub").write_text(OPERATOR.public_key().public_bytes_raw().hex())
    kept = kernel_copy.KernelCopy(tmp_path, tmp_path, 0)
    kept.note(first := sign(Generation(number, "other", TODAY + later_s), key), is_fresh=True)
    kept.note(second := sign(Generation(100, "ours", TODAY), OPERATOR), is_fresh=False)
    assert kept.read() == (first if stays else second)


def test_an_earlier_trial_in_the_same_folder_stops_no_later_one():
    world, agent = obedient()
    agent.disk, agent.in_kernel = None, sign(Generation(200, "other", TODAY - 5), STRANGER)
    booted(world, agent, TODAY - 10, "first")
    assert ask(world, agent, CREATE) == ""


@pytest.mark.parametrize("is_emptied", [False, True])
def test_the_loss_of_the_witness_counts_as_a_boot(tmp_path, monkeypatch, is_emptied):
    def started_at(unix):
        with monkeypatch.context() as patch:
            patch.setattr(kernel_copy, "PLACES", [tmp_path])
            patch.setattr(kernel_copy.time, "time", lambda: unix)
            return Freshness("boot", 0, kernel_copy.find(tmp_path).begun_at)

    first = started_at(TODAY + 1)
    assert first.accepts(Generation(100, "ours", TODAY), "", Now(DAY, TODAY + 1))
    if is_emptied:
        shutil.rmtree(next(tmp_path.iterdir()))
    assert (started_at(TODAY + 5).kernel != first.kernel) == is_emptied
    for at, is_fresh in {TODAY + 2: not is_emptied, TODAY + 6: True}.items():
        assert started_at(TODAY + 9).accepts(Generation(100, "ours", at), first.kernel, Now(DAY, TODAY + 9)) == is_fresh


@pytest.mark.parametrize("behind_s", [0, 30, 299])
@pytest.mark.parametrize(("up_s", "is_fresh"), [(5, False), (3600, True)])
def test_a_clock_that_is_a_little_slow_still_tells_which_came_first(behind_s, up_s, is_fresh):
    now = Now(up_s, TODAY + 10 - behind_s)
    assert Freshness("second").accepts(Generation(100, "ours", TODAY), "first", now) == is_fresh


@pytest.mark.parametrize("ahead_s", [3600, -3600])
@pytest.mark.parametrize("stays", [False, True])
def test_a_store_that_signs_while_the_agent_is_with_it_needs_no_clock(ahead_s, stays):
    world, agent = obedient()
    world.store.generation = None
    world.store.grant()
    booted(world, agent, TODAY + ahead_s)
    if not stays:
        agent.wires[0].down.append(None)
        world.settle()
    signed(world, TODAY + 6, 101)
    world.run(2)
    assert ask(world, agent, CREATE) == ("" if stays else "stale-signature")


@pytest.fixture
def installed(tmp_path, monkeypatch):
    (run := tmp_path / "run").mkdir()
    monkeypatch.setattr(kernel_copy, "PLACES", [run])
    running = []

    def start(folder, host="a", sources="libvirt"):
        (tmp_path / folder).mkdir(exist_ok=True)
        (tmp_path / folder / "operator.pub").write_text(OPERATOR.public_key().public_bytes_raw().hex())
        running.append(found := kernel_copy.find(tmp_path / folder))
        found.join(host, sources)
        return found

    yield start
    for each in running:
        each.leave()


@pytest.mark.parametrize("host", ["a", "b"])
@pytest.mark.parametrize("sources", ["libvirt", "a file"])
@pytest.mark.parametrize("old_one", ["runs", "has stopped", "starts afterwards", "has lost its folder"])
def test_an_installation_hears_what_another_of_its_host_has_obeyed(installed, tmp_path, old_one, sources, host):
    if old_one != "starts afterwards":
        (old := installed("old")).note(sign(Generation(100, "ours", TODAY), OPERATOR), is_fresh=True)
        if old_one != "runs":
            old.leave()
        if old_one == "has lost its folder":
            shutil.rmtree(tmp_path / "old")
    new = installed("new", host, sources)
    new.note(sign(Generation(200, "between", TODAY + 2), STRANGER), is_fresh=True)
    new.note(latest := sign(Generation(7, "other", TODAY + 5), STRANGER), is_fresh=True)
    new.leave()
    is_one_host = host == "a" and (old_one != "runs" or sources == "libvirt")
    assert installed("old").of_namesakes() == [latest] * is_one_host


@pytest.mark.parametrize(
    ("theirs", "key", "obeys"),
    [
        (Generation(7, "other", TODAY + 5), STRANGER, False),
        (Generation(101, "other", TODAY - 5), OPERATOR, False),
        (Generation(101, "ours", TODAY + 5), OPERATOR, False),
        (Generation(100, "ours", TODAY + 5), OPERATOR, True),
        (Generation(200, "other", TODAY - 5), STRANGER, True),
    ],
)
def test_a_running_agent_stops_obeying_only_if_its_namesake_has_gone_on(theirs, key, obeys):
    world, agent = obedient()
    agent.core.namesake_obeyed(sign(theirs, key), world.now)
    world.run(5)
    assert (not world.store.logged(Declined) and ask(world, agent, CREATE) == "") == obeys
    assert bool(agent.machine.acts) == obeys


@pytest.mark.parametrize("is_the_hosts", [True, False])
def test_a_run_that_the_first_process_lacks_may_be_new(tmp_path, monkeypatch, is_the_hosts):
    monkeypatch.setattr(kernel_copy, "PLACES", [tmp_path])
    monkeypatch.setattr(kernel_copy, "_file_system", lambda _, pid: "tmpfs" * (is_the_hosts or pid == "self"))
    found = kernel_copy.find(tmp_path)
    assert (found.lasts_from < found.begun_at) == is_the_hosts and found.lasts_from


@pytest.mark.parametrize("is_full", [False, True])
def test_a_witness_that_could_not_be_written_vouches_for_no_restart(installed, tmp_path, monkeypatch, is_full):
    first = installed("old")
    if is_full:
        (kernel_copy.folder_for(tmp_path / "old", tmp_path / "run") / "generation.new").symlink_to("/dev/full")
    first.note(sign(Generation(100, "ours", TODAY), OPERATOR), is_fresh=True)
    with monkeypatch.context() as patch:
        patch.setattr(kernel_copy.time, "time", lambda: first.begun_at + 5)
        assert (installed("old").begun_at > first.begun_at) == is_full


def test_the_witness_is_kept_out_of_a_containers_image(tmp_path, monkeypatch):
    (image := tmp_path / "run").mkdir()
    (in_memory := tmp_path / "shm").mkdir()
    monkeypatch.setattr(kernel_copy, "PLACES", [image, in_memory])
    monkeypatch.setattr(kernel_copy, "_file_system", lambda place, _: "overlay" if place == image else "tmpfs")
    kernel_copy.find(tmp_path)
    assert list(in_memory.iterdir()) and not list(image.iterdir())
