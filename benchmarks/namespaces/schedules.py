"""The schedules. Times are seconds after the order, and requests run from then until `seconds`."""

from collections.abc import Callable
from typing import NamedTuple

from benchmarks.namespaces.faults import Faults


def partitions(faults: Faults) -> None:
    faults.at(1)
    with faults.cut(faults.ranked()[:1], everyone=True):
        faults.at(13)
    faults.at(27)
    with faults.cut(faults.ranked()[:2], hear=True):
        faults.at(37)
    faults.at(48)
    end_loss = faults.loss(5)
    faults.at(62)
    end_loss()


def replacement(faults: Faults) -> None:
    faults.at(0)
    end_loss = faults.loss(2)
    faults.at(1)
    with faults.cut(faults.ranked()[:1], reach=True):
        faults.at(11)
    faults.at(18)
    end_loss()
    faults.at(25)
    faults.kill(leader := faults.ranked()[:1])
    faults.at(35)
    faults.start(leader, "empty")
    faults.at(50)
    faults.kill(faults.all)
    faults.at(52)
    faults.start(faults.all)


def old_disk(faults: Faults) -> None:
    """The case that loses a write in stock Raft: a majority is up, and none of it has seen the last writes."""
    faults.at(1)
    faults.kill(faults.all)
    faults.at(3)
    faults.start(faults.all)
    faults.at(22)
    leader, follower, restored, *behind = faults.ranked()
    with faults.pause(restored):
        restored.keep_old_disk()
    faults.at(25)
    with faults.cut(behind):
        faults.at(30)
        faults.kill([leader, follower, restored])
    since = faults.witness.now()
    faults.start([restored], "old")
    faults.at(40)
    faults.witness.expect_outage(since, behind[0].number, "an old", "cannot be heard", "rollcall override")
    faults.start([leader, follower])
    faults.at(55)
    with faults.pause(faults.ranked()[0]):
        faults.at(61)


def dark_racks(faults: Faults) -> None:
    for down, up in ((1, 10), (27, 35)):
        faults.at(down)
        faults.kill(two := faults.ranked()[:2])
        faults.at(up)
        faults.start(two)
    faults.at(48)
    with faults.cut(faults.ranked()[:1]):
        faults.at(58)


def power(faults: Faults) -> None:
    faults.mid_storm()
    faults.cut_power(faults.all)
    faults.at(5)
    faults.start(faults.all)
    faults.at(30)
    faults.cut_power(two := faults.ranked()[:2])
    faults.at(38)
    faults.start(two)
    faults.at(56)
    faults.cut_power(faults.all)
    faults.at(58)
    faults.start(faults.all)


def slow_disks(faults: Faults) -> None:
    """The checker is not told of a slow disk, which excuses nothing."""
    faults.at(-1)
    faults.slow(two := faults.ranked()[:2], 0.05, 10)
    faults.mid_storm()
    faults.cut_power(two)
    faults.at(10)
    faults.start(two)
    faults.at(28)
    faults.fast()
    faults.slow(faults.ranked()[:1], 0.4, 5)
    faults.at(44)
    faults.slow(faults.all, 0.1, 10)
    faults.at(62)
    faults.cut_power(faults.all)
    faults.at(64)
    faults.start(faults.all)
    faults.at(80)
    faults.fast()


class Schedule(NamedTuple):
    play: Callable[[Faults], None]
    seconds: int = 68
    dark: bool = False  # A twentieth of the racks are partitioned throughout.


SCHEDULES = {
    "partitions": Schedule(partitions),
    "replacement": Schedule(replacement),
    "old-disk": Schedule(old_disk),
    "dark-racks": Schedule(dark_racks, dark=True),
    "power": Schedule(power, 80),
    "slow-disks": Schedule(slow_disks, 86),
}
