"""A log means the same whenever it is applied: however lazily its rows are merged."""

from rollcall.model.protocol import agent
from rollcall.replica.control.follow import follow
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk, rows
from tests.ledger.racks import GONE, Racks, on


def replayed(desk):
    world = World()
    for entry in desk.log:
        follow(world, entry)
    world.judge()
    return world


def test_a_binding_that_came_and_went_counts_the_same_whether_or_not_its_registrar_was_merged():
    desk = Desk()
    desk.join("sw", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "registrar": "sw"}]))
    desk.world.judge()
    desk.report("sw", passed=rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "p", "host": "sw"}]))
    assert replayed(desk).state.moves.vanished == desk.world.state.moves.vanished == {}


def test_an_order_that_resets_a_blind_agent_can_make_room_for_its_clones():
    """An entry that raises would stop every replica, at every replay."""
    desk = Desk(order=False)
    desk.connect("a")
    desk.say("a", agent.Blinded("no libvirt"))
    for boot in ("second", "third"):
        desk.connect("a", boot, name=boot)
    for boot in ("second", "third"):
        desk.say(boot, agent.ChallengeReply(desk.world.state.index))
    desk.order({})
    assert [source.boot for source in desk.world.topology.sources["a"]] == ["second", "third"]


def test_an_attachment_stops_moving_although_its_rows_were_dropped_before_they_were_judged_again():
    racks = Racks({"a": on("a")}).play("a> call")
    lazy, applied = replayed(racks.desk), len(racks.desk.log)
    racks.play("+b call b! call call trim trim")
    assert not racks.desk.world.claims.find("attachments", ("vol",))
    for entry in racks.desk.log[applied:]:
        follow(lazy, entry)
    racks.desk.world = lazy
    assert racks.readings() == GONE
