"""What the checker excuses because the store cannot know it, each beside the nearest cases that it must still catch."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample, fields

FRESH = "fresh,n4,10.7.0.0/24,ra,"
CLAIM = "fresh,10.7.0.5,p1,a1,false"
SURVIVOR = "b2,split,p,2,2000,running,live,,agent:b2"


def fault(s, at, name, host):
    s.events.append({"at": at, "fault": name, "hosts": [host]})


def add_host(s, row, *faults, listed=False):
    for folder in (s.live, s.after, *[s.backup] * listed):
        folder["hosts"] = [*folder["hosts"], row]
    if listed:
        s.export["hosts"].append(f"{row},unknown,unreachable,backup")
    for at, name in faults:
        fault(s, at, name, row.split(",")[0])


def cable(s, *links):
    for folder in (s.live, s.after):
        folder["links"] = [*folder["links"], *links]


def refuse(s, subnet="local", at=30):
    s.provision(at, {"vm": "x", "subnet": subnet}, "refused")


def block_local(s, rack=True):
    s.replace("export", "scopes", "local,complete", "local,blocked")
    if rack:
        s.replace("export", "scopes", "ra,complete", "ra,open")
    s.replace("export", "ips", ".9,pg,,false,reserved,", ".9,pg,,false,unknown,unconfirmed")
    refuse(s)


def newcomer(s, *faults, rack="rb", listed=False):
    add_host(s, f"n1,hypervisor,{rack},16,16000", *faults, listed=listed)


def slow_newcomer(s):
    newcomer(s)
    s.events.append({"at": 0, "fault": "slow", "hosts": ["n1"], "seconds": 2})
    s.export["hosts"].append("n1,hypervisor,rb,16,16000,live,,agent:n1")


def fleeting(s, leaves_at=0):
    """A subnet that is newer than the backup, and loses its only address."""
    s.live["subnets"] = [*s.live["subnets"], FRESH]
    s.live["ips"].append(CLAIM)
    s.events.append({"at": leaves_at, "host": "a1", "remove": {"ips": [fields("ips", CLAIM)]}, "why": "deleted"})


def second_address(s, at=None):
    row = "fresh,10.7.0.6,p1,a1,false"
    if at is None:
        s.live["ips"].append(row)
    else:
        s.events.append({"at": at, "host": "a1", "add": {"ips": [fields("ips", row)]}})
    s.after["ips"].append(row)
    s.export["ips"].append(f"{row},live,,agent:a1")


def redefined(s):
    s.backup["subnets"] = [*s.backup["subnets"], FRESH.replace("ra", "ra rd")]


def show_fresh(s):
    s.export["subnets"].append(f"{FRESH},live,,agent:a1")
    s.export["scopes"].append("subnet:fresh,complete")


def left_out(s, now_in=None):
    """The backup has a host in rb, whose switch leads to all but it."""
    switch = "swb,switch,rb,,"
    add_host(s, switch)
    s.backup["hosts"] = [*s.backup["hosts"], switch, "lost,hypervisor,rb,16,16000"]
    s.export["hosts"] += [f"{switch},live,,agent:swb", "lost,hypervisor,rb,16,16000,unknown,unreachable,backup"]
    cable(s, "swb,b1", "swb,b2")
    if now_in:
        add_host(s, f"lost,hypervisor,{now_in},16,16000", (0, "cut"))


def attest(s, *words):
    s.events.append({"at": 10, "operator": ["attest", *words]})


def retire(s, *faults, verb="retire"):
    """Of the two hosts that have `split`, b1 keeps its rows in live/."""
    for at, name in faults:
        fault(s, at, name, "b1")
    s.events.append({"at": 50, "operator": [verb, "--host", "b1"]})


def dropped(s):
    retire(s, (35, "kill_agent"))
    s.drop("export", "hosts", "b1")
    s.replace("export", "vms", "b1,split,p,2,2000,running,unknown,conflict,agent:b1", SURVIVOR)
    s.timings["queue_items"] = 2


def read_split(s, at, state="live"):
    s.read(at, {"vm": "split"}, state, "conflict" * (state == "unknown"), "b2")


def advance(s, at, state="unknown", reason="unreachable"):
    """The sample does not record when a command ended, so that is by 40 s."""
    s.events.append({"at": 30, "operator": ["epoch", "advance"]})
    s.read(at, {"vm": "plain"}, state, reason)


def back(s, verb="retire"):
    retire(s, (35, "cut"), (65, "heal"), verb=verb)
    s.timings["rows_resent"] = 2


def all_answer(s):
    s.events.append({"at": 8, "fault": "heal", "rack": "rd"})
    s.events.append({"at": 9, "operator": ["roster", "confirm"]})


def command(s, at, words, code):
    s.events.append({"at": at, "operator": words.split()})
    s.operator.append({"at": at, "done": at + 0.2, "exit": code})


RIGHT = {
    "a seal is refused before the rebuild has settled": lambda s: command(s, 1, "seal --all", 3),
    "a retired host that comes back sends its rows again": back,
    "and until then they are unconfirmed": lambda s: (
        fault(s, 35, "cut", "a2"),
        s.events.append({"at": 50, "operator": ["retire", "--host", "a2"]}),
        fault(s, 65, "heal", "a2"),
        s.read(65.1, {"vm": "big"}, "unknown", "unconfirmed"),
    ),
    "a host is unreachable until it reports to a new generation": lambda s: advance(s, 30.1),
    "a retired host's copy is no rival": lambda s: (dropped(s), read_split(s, 49, "unknown"), read_split(s, 50.5)),
    "a newcomer that is blind from the start has no rack": lambda s: (newcomer(s, (0, "blind")), block_local(s)),
    "nor has one that is killed before the order": lambda s: (newcomer(s, (0, "kill_agent")), block_local(s)),
    "one that never connected is not waited for": lambda s: (newcomer(s, (0, "cut")), s.grant("local", "10.0.0.50")),
    "a subnet that no agent saw is not known": lambda s: (fleeting(s), refuse(s, "fresh")),
    "or may have been seen just in time": lambda s: (fleeting(s, 0.1), show_fresh(s)),
    "it is not known before its next address": lambda s: (
        fleeting(s),
        second_address(s, at=40),
        show_fresh(s),
        refuse(s, "fresh"),
    ),
    "until then the backup's word on it stands": lambda s: (
        fleeting(s),
        redefined(s),
        second_address(s, at=40),
        show_fresh(s),
        refuse(s, "fresh"),
    ),
    "a host that its rack's cables leave out holds up every rack and subnet": lambda s: (left_out(s), block_local(s)),
    "and may be there": lambda s: (left_out(s, now_in="ra"), block_local(s)),
}

SPOILED = {
    "a seal is refused once the rebuild has settled": (Promise.RECOVERED, lambda s: command(s, 2, "seal --all", 3)),
    "or fails in another way before": (Promise.RECOVERED, lambda s: command(s, 1, "seal --all", 5)),
    "a roll call is refused before": (Promise.RECOVERED, lambda s: command(s, 1, "call", 3)),
    "a seal that was refused opens a subnet": (
        Promise.SAFE_GRANT,
        lambda s: (command(s, 1, "seal --all", 3), s.grant("loose", "10.0.0.50")),
    ),
    "a release that was refused frees an address": (
        Promise.SAFE_GRANT,
        lambda s: (command(s, 1, "release --all", 3), s.grant("local", "10.0.0.9")),
    ),
    "rows are sent again after an attestation": (Promise.NO_SECOND_STORM, lambda s: back(s, "attest")),
    "or a retirement that lasts": (Promise.NO_SECOND_STORM, lambda s: (dropped(s), s.timings.update(rows_resent=1))),
    "a host is unreachable before the epoch advances": (Promise.DECIDED, lambda s: advance(s, 29)),
    "or long after": (Promise.DECIDED, lambda s: advance(s, 50.5)),
    "a read gets no answer while it advances": (Promise.DECIDED, lambda s: advance(s, 30.1, None, "")),
    "or finds a conflict": (Promise.DECIDED, lambda s: advance(s, 30.1, reason="conflict")),
    "or no VM": (Promise.TRUE, lambda s: advance(s, 30.1, "absent", "")),
    "a copy is no rival before its host is retired": (Promise.UNKNOWN, lambda s: (dropped(s), read_split(s, 49))),
    "or on a host that is only attested": (
        Promise.UNKNOWN,
        lambda s: (retire(s, (35, "kill_agent"), verb="attest"), read_split(s, 70)),
    ),
    "or on one that answered when it was named": (Promise.UNKNOWN, lambda s: (retire(s), read_split(s, 51))),
    "or on a retired one that has come back": (
        Promise.UNKNOWN,
        lambda s: (retire(s, (35, "kill_agent"), (65, "start_agent")), read_split(s, 80)),
    ),
    "a retired host's copy is still a conflict": (
        Promise.DECIDED,
        lambda s: (dropped(s), read_split(s, 61, "unknown")),
    ),
    "or is shown as live": (Promise.UNKNOWN, lambda s: (dropped(s), s.read(61, {"vm": "split"}, "live", host="b1"))),
    "blocked by a newcomer that never connected": (Promise.GRANTED, lambda s: (newcomer(s, (0, "cut")), refuse(s))),
    "blocked by a newcomer before it connects": (
        Promise.GRANTED,
        lambda s: (newcomer(s, (0, "cut"), (50, "heal")), refuse(s)),
    ),
    "blocked by a newcomer that said its rack": (Promise.GRANTED, lambda s: (newcomer(s, (15, "blind")), refuse(s))),
    "blocked by a newcomer that can see again": (
        Promise.GRANTED,
        lambda s: (newcomer(s, (0, "blind"), (5, "unblind")), refuse(s)),
    ),
    "blocked by a newcomer that is only slow": (Promise.GRANTED, lambda s: (slow_newcomer(s), refuse(s))),
    "blocked by a blind host that the backup has elsewhere": (
        Promise.GRANTED,
        lambda s: (newcomer(s, (0, "blind"), listed=True), refuse(s)),
    ),
    "blocked by a newcomer attested by name": (
        Promise.GRANTED,
        lambda s: (newcomer(s, (0, "kill_agent")), attest(s, "--host", "n1"), refuse(s)),
    ),
    "a blind newcomer blocks a registrar's subnet": (
        Promise.GRANTED,
        lambda s: (newcomer(s, (0, "blind")), refuse(s, "wide")),
    ),
    "granted despite a blind newcomer in reach": (
        Promise.SAFE_GRANT,
        lambda s: (newcomer(s, (0, "blind"), rack="ra"), s.grant("local", "10.0.0.50")),
    ),
    "complete despite a blind newcomer": (Promise.COMPLETE, lambda s: newcomer(s, (0, "blind"), rack="ra")),
    "a subnet is forgotten with its last address": (
        Promise.ONCE,
        lambda s: (fleeting(s, 15), s.export["ips"].append(f"{CLAIM},reserved,,agent:a1")),
    ),
    "and refused then": (Promise.GRANTED, lambda s: (fleeting(s, 15), refuse(s, "fresh"))),
    "a subnet with another address is left out": (Promise.ONCE, lambda s: (fleeting(s), second_address(s))),
    "and its scope": (Promise.OUTPUT, lambda s: (fleeting(s), second_address(s))),
    "a subnet whose address was replaced is refused": (
        Promise.GRANTED,
        lambda s: (fleeting(s), second_address(s, at=0), refuse(s, "fresh")),
    ),
    "a subnet that gained an address is left out": (Promise.ONCE, lambda s: (fleeting(s), second_address(s, at=15))),
    "or refused": (Promise.GRANTED, lambda s: (fleeting(s), second_address(s, at=15), refuse(s, "fresh"))),
    "a subnet that the backup has is refused": (
        Promise.GRANTED,
        lambda s: (fleeting(s), s.backup.update(subnets=s.live["subnets"]), all_answer(s), refuse(s, "fresh")),
    ),
    "a subnet that the backup has otherwise is refused after its next address": (
        Promise.GRANTED,
        lambda s: (fleeting(s), redefined(s), second_address(s, at=15), refuse(s, "fresh")),
    ),
    "a grant out of a fleeting subnet's reach": (
        Promise.SAFE_GRANT,
        lambda s: (fleeting(s, 0.1), s.grant("fresh", "10.7.0.50", host="b1")),
    ),
    "a scrapped host blocks a subnet that has a registrar": (
        Promise.GRANTED,
        lambda s: (left_out(s), refuse(s, "wide")),
    ),
    "or lets one with no registrar complete": (Promise.COMPLETE, left_out),
    "or another rack": (Promise.COMPLETE, lambda s: (left_out(s), block_local(s, rack=False))),
    "a dark host that is cabled at home blocks another rack": (
        Promise.GRANTED,
        lambda s: (left_out(s, now_in="rb"), cable(s, "swb,lost"), refuse(s)),
    ),
    "a host blocks another rack although its own rack's cables leave others out too": (
        Promise.GRANTED,
        lambda s: (left_out(s), s.drop("live", "links", "swb,b2"), s.drop("after", "links", "swb,b2"), refuse(s)),
    ),
    "or although its own rack's switch was never heard": (
        Promise.GRANTED,
        lambda s: (left_out(s), fault(s, 0, "cut", "swb"), refuse(s)),
    ),
    "a dark rack without cables blocks another": (Promise.GRANTED, refuse),
    "a host that is left out blocks although attested": (
        Promise.GRANTED,
        lambda s: (left_out(s), attest(s, "--host", "lost"), refuse(s)),
    ),
    "granted where a host that is left out could be": (
        Promise.SAFE_GRANT,
        lambda s: (left_out(s, now_in="ra"), s.grant("local", "10.0.0.50")),
    ),
}


@pytest.mark.parametrize("case", RIGHT)
def test_right_output_passes(tmp_path, case):
    sample = Sample()
    RIGHT[case](sample)
    assert sample.broken(tmp_path) == {}


@pytest.mark.parametrize("case", SPOILED)
def test_spoiled_output_fails(tmp_path, case):
    promise, spoil = SPOILED[case]
    sample = Sample()
    spoil(sample)
    assert promise.value in sample.broken(tmp_path)
