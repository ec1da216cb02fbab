"""When an aborted copy stops counting as a VM that left unseen. See journal/bug-deleted-after-an-abort.md."""

import pytest

from tests.ledger.desk import merged, rows
from tests.ledger.racks import SUBNET, Racks, on
from tests.ledger.test_moves import retire
from tests.ledger.test_order_of_stays import timed  # noqa: F401

pytestmark = pytest.mark.usefixtures("timed")
COPY = "+b=migrating-in b?"
ABORT = "a=migrating-out +b=migrating-in b? a=running"


def bound(holders="a", listed="", journal="none"):
    """Its binding stays, whatever becomes of the VM."""
    binding = {"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "sw"}
    held = {host: on(host) for host in holders} | {"sw": rows(subnets=[SUBNET | {"registrar": "sw"}], ips=[binding])}
    return Racks(held, merged(*map(on, listed)), [*"abcd", "sw"], journal)


def reading(racks):
    found = racks.play("call call").desk.read("vm", "v")
    assert racks.play("trim").desk.read("vm", "v") == found
    return found.split()[0]


@pytest.mark.parametrize("journal", ["numbered", "none"])
@pytest.mark.parametrize(
    ("holders", "story"),
    [
        ("a", f"{COPY} call a!"),
        ("a", f"{ABORT} call a!"),
        ("a", f"{ABORT} call a=stopped trim a!"),
        ("a", f"{ABORT} {ABORT} call +c=migrating-in c? call a!"),
        ("a", f"{ABORT} call a=migrating-out +c=migrating-in#m1 c=running a>#m1 call c!"),
        ("c", f"c>#m1 +a#m1 call {ABORT} call a!"),
    ],
)
def test_a_copy_that_the_vm_outlasted_is_no_sign_of_another(holders, story, journal):
    assert reading(bound(holders, holders, journal).play(story)) == "absent"


MAY_LIVE = {
    "no call shows that it outlasted the copy": ("a", f"{COPY} a!"),
    "its deletion is told late": ("a", f"slow:a a! {COPY} call tell:a"),
    "a definition is deleted": ("a", "+b=migrating-in a=stopped b? call a!"),
    "or is started first": ("a", "+b=migrating-in a=stopped b? call a=running call a!"),
    "and the copy is told late": ("a", "slow:b +b=migrating-in a=stopped b? a=running tell:b call a!"),
    "or both are in one report": ("a", "slow:a +b=migrating-in a=stopped b? a=running tell:a call a!"),
    "the source stays paused": ("a", f"a=paused {COPY} call a!"),
    "the copy has run": ("a", "+b=migrating-in b=running b? call a!"),
    "nobody saw the copy go": ("a", "+b=migrating-in kill:b b? start:b call a!"),
    "a twin's agent was down": ("a", f"kill:c +c {COPY} c> start:c call a!"),
    "and the copy is told after it is back": ("a", f"slow:b kill:c +c {COPY} c> start:c call tell:b call a!"),
    "or is back only after the deletion": ("a", f"kill:c +c {COPY} c> call a! start:c"),
    "a twin is told late": ("a", f"slow:c +c {COPY} c? call a! tell:c"),
    "a twin's definition is deleted": ("ac", f"{COPY} c! call a!"),
    "or is deleted last": ("ac", f"{COPY} c=stopped call a! c!"),
    "a twin passed for its arrival": ("c", f"c> +a call {COPY} call a!"),
}


@pytest.mark.parametrize("name", MAY_LIVE)
def test_otherwise_the_binding_is_still_a_trace(name):
    holders, story = MAY_LIVE[name]
    assert reading(bound(holders).play(story)) == "unknown"


def test_or_if_the_backup_has_a_vm_that_nobody_saw_leave():
    assert reading(bound(listed="c").play(f"{COPY} call a!")) == "unknown"


def test_or_if_a_host_that_could_have_sent_the_copy_is_retired():
    racks = bound().play(f"slow:c +c {COPY} c>")
    retire(racks, "c")
    assert reading(racks.play("call a!")) == "unknown"


def test_an_older_log_keeps_its_meaning(timed):  # noqa: F811
    timed["wary"] = False
    assert reading(bound().play(f"{COPY} call a!")) == "unknown"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-deleted-after-an-abort.md")
@pytest.mark.parametrize(
    ("holders", "story"), [("a", f"{ABORT} call kill:c start:c call a!"), ("c", f"c> +a call {ABORT} call a!")]
)
def test_nor_is_it_after_a_later_restart_or_an_earlier_move_with_no_id(holders, story):
    assert reading(bound(holders).play(story)) == "absent"
