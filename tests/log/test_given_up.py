"""A history that an override gave up never wins, and never answers a read."""

import socket
import threading
from itertools import product

import pytest

from rollcall.model.errors import BadInput, RollcallError
from rollcall.replica.log import admin
from rollcall.replica.log.core.messages import Append, AskVote
from rollcall.replica.log.core.overrides import NoOverride, check_clock
from rollcall.replica.log.core.waiting import KEEP
from tests.log.fakes import FakeFolder
from tests.log.test_scenarios import recovers, restart, started

NOON = 1_800_000_000


def set_clocks(cluster, off_s):
    for machine in cluster.up():
        machine.node.member.unix_time = NOON + cluster.clock.now + off_s.get(machine, 0)
    cluster.clock.run(0.2)


def elect_again(cluster, machines):
    term = machines[0].node.member.term
    cut = set(cluster.network.cut)
    cluster.network.isolate(machines[0].number, range(3))
    cluster.clock.run(2)
    cluster.network.cut = cut
    assert cluster.clock.run(5, lambda: all(m.store.status.serving and m.store.status.term > term for m in machines))


def leave_behind(**options):
    """`a` and `b` are to go on without `c`. Also says how many entries `c` has."""
    cluster, (a, b, c) = started(3, **options)
    cluster.network.isolate(c.number, range(3))
    return cluster, (a, b, c), len(cluster.entries)


def give_up(cluster, a, b, kept):
    """`a` stays up out of reach, and `b` loses its disk."""
    b.kill()
    cluster.clock.run(0.1)  # Or a message on its way would tell the empty disk the term.
    cluster.network.heal()
    cluster.network.isolate(a.number, range(3))
    restart(b, FakeFolder())
    cluster.clock.run(3)
    cluster.forget_after(kept)


def waits_for_a_choice(cluster):
    """Nobody leads, each replica names the command, and an override that does not choose is refused."""
    assert not cluster.clock.run(10, lambda: any(machine.node.raft.leading for machine in cluster.up()))
    for machine in cluster.up():
        said = machine.store.status.waiting_for
        assert said.startswith("an operator: the logs hold rival histories") and f"`{KEEP}`" in said
        with pytest.raises(NoOverride, match=KEEP):
            machine.node.override()


def keeps(cluster, machine):
    machine.node.override(keep_own=True)
    assert recovers(cluster)
    for each in cluster.up():
        restart(each)
    assert len(cluster.up()) < cluster.size or recovers(cluster)


def test_a_campaign_that_began_before_the_override_does_not_win_by_it():
    cluster, (a, b, c), kept = leave_behind()
    for _ in range(2):
        elect_again(cluster, [a, b])
    give_up(cluster, a, b, kept)
    asked = []
    deliver, b.from_peer = b.from_peer, lambda sent: (asked.append if type(sent.body) is AskVote else deliver)(sent)
    assert cluster.clock.run(2, lambda: asked)
    c.node.override()
    b.from_peer = deliver
    deliver(asked[-1])
    assert cluster.clock.run(5, lambda: b.store.status.serving)
    assert c.node.member.term > a.node.member.term
    assert cluster.commit(c)
    cluster.network.heal()
    assert recovers(cluster)


def two_overrides(off_s):
    """By `a` and `b`, and then by `b` and `c`. `off_s` says how far off the clocks of `a`, `b` and `c` are."""
    cluster, machines, kept = leave_behind()
    a, b, c = machines
    for machine in (a, b):
        restart(machine)
    cluster.clock.run(3)
    set_clocks(cluster, dict(zip(machines, off_s, strict=True)))
    a.node.override()
    assert cluster.clock.run(5, lambda: a.store.status.serving and b.store.status.serving)
    for _ in range(2):
        elect_again(cluster, [a, b])
    b.lost_disk = b.folder.copy()
    give_up(cluster, a, b, kept)
    set_clocks(cluster, dict(zip(machines, off_s, strict=True)))
    c.node.override()
    assert cluster.clock.run(5, lambda: b.store.status.serving)
    assert cluster.commit(c)
    cluster.network.heal()
    return cluster, machines


@pytest.mark.parametrize("off_s", [(0, 0, 0), (0, 0, -3600), (-3600, 3600, 0)])
@pytest.mark.parametrize("kept", [1, 2])
def test_a_second_override_that_never_saw_the_first_is_kept_by_the_operator(off_s, kept):
    cluster, machines = two_overrides(off_s)
    for machine in machines:
        restart(machine)
    waits_for_a_choice(cluster)
    keeps(cluster, machines[kept])
    assert [machine.folder.times_set_aside for machine in machines] == [1, 0, 0]


def test_a_first_override_by_a_fast_clock_does_not_outvote_replicas_that_run():
    cluster, machines = two_overrides((3600, 0, 0))
    cluster.network.isolate(machines[1].number, [machines[2].number])
    assert not cluster.clock.run(5, lambda: machines[0].node.raft.leading)
    cluster.network.heal()
    assert recovers(cluster)


def test_a_cold_start_waits_for_an_operator_if_clock_and_majority_disagree_on_the_later_override():
    cluster, (a, b, c) = two_overrides((3600, 0, 0))
    for machine in (a, b, c):
        restart(machine)
    waits_for_a_choice(cluster)
    assert f"replica {a.number} went through an override among" in b.store.status.waiting_for
    restart(a, FakeFolder())
    cluster.clock.run(1)
    b.node.override()
    assert recovers(cluster)


@pytest.mark.parametrize("off_s", [(3600, 0, 0), (3600, 3600, 0)])
def test_a_first_override_by_a_fast_clock_does_not_win_when_the_lost_disk_returns_too(off_s):
    cluster, (a, b, c) = two_overrides(off_s)
    for machine, folder in ((a, None), (b, b.lost_disk), (c, None)):
        restart(machine, folder)
    waits_for_a_choice(cluster)
    for machine in (a, b):
        restart(machine, FakeFolder())
    cluster.clock.run(1)
    c.node.override()
    assert recovers(cluster)


def first_history_returns(first_disk, second_disk, first_off_s):
    """`a` and `b` override, and then `b` and `c`. All restart, `b` with its disk of the first override.

    Each time `b` has an `empty` disk, or an `old` one from before both.
    """
    cluster, machines, kept = leave_behind()
    a, b, c = machines
    old = b.folder.copy()
    disks = {"empty": FakeFolder, "old": old.copy}
    for other, absent, disk, off_s in ((a, c, first_disk, first_off_s), (c, a, second_disk, (0, 0, 0))):
        b.lost_disk = b.folder.copy()
        b.kill()
        cluster.clock.run(0.1)
        cluster.network.heal()
        cluster.network.isolate(absent.number, range(3))
        restart(other)
        restart(b, disks[disk]())
        cluster.clock.run(3)
        cluster.forget_after(kept)
        set_clocks(cluster, dict(zip(machines, off_s, strict=True)))
        other.node.override()
        assert cluster.clock.run(5, lambda: b.store.status.serving) and cluster.commit(other)
    cluster.network.heal()
    for machine, folder in ((a, None), (b, b.lost_disk), (c, None)):
        restart(machine, folder)
    return cluster, machines


@pytest.mark.parametrize("disks", list(product(["old", "empty"], repeat=2)), ids="-".join)
@pytest.mark.parametrize(
    "off_s", [(0, 0, 0), (3600, 0, 0), (3600, 3600, 0)], ids=["right", "one-fast", "shared-clock-set-back"]
)
def test_nor_does_it_with_other_disks_in_the_overrides(disks, off_s):
    cluster, (_, _, c) = first_history_returns(*disks, off_s)
    waits_for_a_choice(cluster)
    keeps(cluster, c)


@pytest.mark.parametrize("after_s", [0, 0.002, 0.01, 0.05, 0.2, 0.5, 1, 2])
@pytest.mark.parametrize("victim", range(3))
def test_a_power_cut_during_the_choice_loses_nothing(victim, after_s):
    cluster, machines = first_history_returns("empty", "old", (3600, 3600, 0))
    cluster.clock.run(3)
    machines[2].node.override(keep_own=True)
    cluster.clock.run(after_s)
    machines[victim].kill(power_loss=True)
    machines[victim].start()
    if not cluster.clock.run(10, cluster.serving):
        machines[2].node.override(keep_own=True)
    assert recovers(cluster)


def test_two_opposite_choices_at_once_leave_the_later_one_its_log():
    cluster, (a, _, c) = first_history_returns("empty", "old", (3600, 3600, 0))
    cluster.clock.run(3)
    a.node.override(keep_own=True)
    c.node.override(keep_own=True)
    assert not cluster.clock.run(10, cluster.leader)
    restart(a)
    assert recovers(cluster) and c.folder.times_set_aside == 0


def rivals_of_five(restarted):
    """`a`, `b` and `c` override, and then `c` with an empty disk, `d` and `e`. `c` is then lost for good."""
    cluster, machines = started(5)
    kept = len(cluster.entries)
    for side in (machines[:3], machines[2:]):
        cluster.network.cut = {
            (m.number, n.number) for m, n in product(machines, repeat=2) if (m in side) != (n in side)
        }
        for machine in side:
            machine.kill()
        cluster.clock.run(0.1)
        machines[2].folder = FakeFolder()
        for machine in side:
            machine.start()
        cluster.clock.run(3)
        cluster.forget_after(kept)
        set_clocks(cluster, {})
        side[1].node.override()
        assert cluster.clock.run(5, lambda side=side: all(m.store.status.serving for m in side))
        assert cluster.commit(side[1])
    machines[2].kill()
    cluster.clock.run(3)
    for machine in cluster.up() if restarted else ():
        restart(machine)
    cluster.network.heal()
    return cluster, machines


def test_rivals_that_all_stayed_up_are_no_quorum():
    cluster, machines = rivals_of_five(restarted=False)
    waits_for_a_choice(cluster)
    keeps(cluster, machines[3])


def test_a_history_that_the_operator_gave_up_needs_no_second_choice():
    cluster, (a, _, c, d, _) = rivals_of_five(restarted=True)
    a.kill()
    c.start()
    waits_for_a_choice(cluster)
    d.node.override(keep_own=True)
    assert recovers(cluster)
    for machine in cluster.machines:
        restart(machine)
    assert recovers(cluster)


def test_an_override_that_knew_of_the_other_needs_no_choice():
    cluster, (a, b, c) = started(3)
    for other, absent, off_s in ((a, c, 3600), (c, a, 0)):
        for machine in cluster.up():
            machine.kill()
        for machine in (other, b):
            machine.start()
        cluster.clock.run(3)
        set_clocks(cluster, {other: off_s})
        other.node.override()
        assert recovers(cluster) and absent.node is None
    for machine in (a, b, c):
        restart(machine)
    assert recovers(cluster)


def test_a_rival_that_turns_up_during_an_override_is_not_given_up_by_its_term():
    cluster, (a, b, c) = first_history_returns("empty", "old", (3600, 3600, 0))
    cluster.network.isolate(c.number, range(3))
    cluster.clock.run(0.2)
    for machine in (a, b):
        machine.node.member.last_boot_seen_at += 5  # So that they are slow to stand.
    a.node.override()
    cluster.network.heal()
    waits_for_a_choice(cluster)
    restart(a)
    cluster.clock.run(1)
    keeps(cluster, c)


def test_an_override_is_refused_by_a_clock_that_was_never_set():
    with pytest.raises(NoOverride, match="clock"):
        check_clock(86_400)


def test_a_returner_whose_snapshot_holds_what_was_given_up_adopts_the_new_history():
    cluster, (a, b, c), kept = leave_behind()
    a.store.compact_at, cluster.compact_every = kept + 30, 10**9
    for _ in range(32):
        assert cluster.commit(a)
    cluster.clock.run(1)
    assert a.node.member.log.base > kept
    give_up(cluster, a, b, kept)
    c.node.override()
    assert cluster.clock.run(5, lambda: b.store.status.serving)
    for _ in range(60):
        assert cluster.commit(c)
    cluster.network.heal()
    assert recovers(cluster)
    assert a.folder.times_set_aside == 1


def test_a_returner_gets_no_read_index_until_its_log_has_been_compared():
    cluster, (a, b, c), kept = leave_behind()
    for _ in range(20):
        assert cluster.commit(a)
    give_up(cluster, a, b, kept)
    c.node.override()
    assert cluster.clock.run(5, lambda: b.store.status.serving)
    cluster.network.heal()
    cluster.network.withheld = {(a.number, Append)}
    assert cluster.clock.run(2, lambda: a.node.raft.leader == c.number)
    a.store.read()
    assert not cluster.clock.run(3, lambda: a.store.answered)
    cluster.network.heal()
    assert recovers(cluster)


def cut_from_the_leader():
    cluster, (a, b, c) = started(3)
    cluster.network.isolate(a.number, [c.number])
    restart(c)
    return cluster, (a, b, c)


def test_an_override_is_refused_where_only_another_replica_hears_the_leader():
    cluster, (_, _, c) = cut_from_the_leader()
    cluster.clock.run(2)
    with pytest.raises(NoOverride, match="has a quorum"):
        c.node.override()


def test_an_override_lapses_when_the_others_find_a_quorum_without_it():
    cluster, (a, b, c) = cut_from_the_leader()
    cluster.network.isolate(a.number, range(3))
    cluster.clock.run(3)
    c.folder.full = True  # So that it cannot take effect.
    c.node.override()
    cluster.clock.run(0.01)
    cluster.network.cut = {(a.number, c.number), (c.number, a.number)}
    assert cluster.clock.run(10, lambda: b.store.status.serving and not c.node.member.overridden())


def test_an_override_lapses_while_its_process_is_paused():
    cluster, (a, b, c), kept = leave_behind()
    give_up(cluster, a, b, kept)
    b.node.override()
    b.paused_until = cluster.clock.now + 61
    assert not cluster.clock.run(70, lambda: c.node.raft.leading)


@pytest.mark.parametrize("answer", [b"", b"The override is in force, but this replica still waits."])
def test_an_override_that_may_still_take_effect_is_not_called_bad_input(tmp_path, answer):
    def serve():
        connection, _ = server.accept()
        with connection:
            connection.recv(100)
            connection.sendall(answer)

    with socket.create_server(admin.socket_address(tmp_path, "admin.sock"), family=socket.AF_UNIX) as server:
        threading.Thread(target=serve).start()
        with pytest.raises(RollcallError) as raised:
            admin.override(tmp_path)
    assert (isinstance(raised.value, BadInput), raised.value.code) == (False, "uncertain")
