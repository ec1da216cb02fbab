import pytest

from rollcall.drill.check import Promise, check
from tests.estate.sample import Sample, vm

MOVER, PLAIN, NEW = {"vm": "mover"}, {"vm": "plain"}, {"vm": "new"}


def fault(sample, at, name, **more):
    sample.events.append({"at": at, "fault": name, **more})


def outage(sample, host):
    fault(sample, 25, "cut", hosts=[host])
    fault(sample, 60, "heal", hosts=[host])


def stall(sample, replica):
    fault(sample, 18, "stall_replica", replica=replica, seconds=22)


def approved_delete(sample, approve=True):
    sample.events += [{"at": 40, "operator": ["approve", "plan.json"]}] * approve
    sample.commands.append(sample.command("store", "delete", "split", host="b2", at=41))
    sample.events.append({"at": 30, "operator": ["roster", "confirm"]})  # Rack rb has no switch.
    sample.drop("after", "vms", "split,b2")
    sample.replace("export", "vms", "unknown,conflict", "live,")
    sample.replace("export", "scopes", "rb,open", "rb,complete")
    sample.planted["conflicts"] = []
    sample.timings["queue_items"] = 2


def stray(sample):
    """A dark host that is newer than the backup, and that only a storage node names."""
    for folder in (sample.live, sample.after):
        folder["hosts"] = [*folder["hosts"], "d2,hypervisor,rd,16,16000"]
        folder["exports"].append("used,st,d2")


def clone(sample):
    sample.live["hosts"] = [*sample.live["hosts"], sample.live["hosts"][1]]


RIGHT = {
    "as it is": lambda s: None,
    "an answer that lags within ten seconds": lambda s: s.read(29, MOVER, "live", host="b1"),
    "moving between two hosts": lambda s: s.read(20.5, MOVER, "unknown", "moving"),
    "unknown before the rebuild settles": lambda s: s.read(1, PLAIN, "unknown", "unconfirmed"),
    "either reason for a dark VM": lambda s: s.read(30, {"vm": "dark"}, "unknown", "unreachable"),
    "another spelling of an address": lambda s: s.read(30, {"subnet": "wide", "ip": "FD00:0::20"}, "live", host="a1"),
    "a free address behind a registrar": lambda s: s.read(30, {"subnet": "wide", "ip": "fd00::77"}, "absent"),
    "a cut not noticed yet": lambda s: (outage(s, "a1"), s.read(30, PLAIN, "live", host="a1")),
    "a repair not noticed yet": lambda s: (outage(s, "a1"), s.read(65, PLAIN, "unknown", "unreachable")),
    "lag during an election": lambda s: (
        fault(s, 28, "kill_replica", replica="leader"),
        s.read(35, MOVER, "live", host="b1"),
    ),
    "no answer while every disk hangs": lambda s: (stall(s, "all"), s.read(35, PLAIN, None)),
    "no answer while one disk hangs and one replica is dead": lambda s: (
        fault(s, 15, "kill_replica", replica=0),
        stall(s, 1),
        s.read(16, PLAIN, "live", host="a1"),
        s.read(35, PLAIN, None),
    ),
    "lag just after every disk hung": lambda s: (stall(s, "all"), s.read(41, MOVER, "live", host="b1")),
    "a grant in a covered subnet": lambda s: s.grant("local", "10.0.0.50"),
    "an uncertain request that did create": lambda s: (
        fault(s, 30, "kill_replica", replica="leader"),
        s.grant("local", "10.0.0.50", outcome="uncertain"),
    ),
    "a refusal for a full host": lambda s: s.provision(30, {"vm": "x", "subnet": "local", "host": "a2"}, "refused"),
    "a refusal for a used volume": lambda s: s.provision(
        30, {"vm": "x", "subnet": "local", "volume": "used"}, "refused"
    ),
    "a grant once the dark rack is attested": lambda s: (
        s.events.append({"at": 10, "operator": ["attest", "--rack", "rd"]}),
        s.events.append({"at": 10, "operator": ["roster", "confirm"]}),
        s.grant("loose", "10.0.0.50"),
        s.replace("export", "scopes", "loose,blocked", "loose,open"),
        s.timings.update(queue_items=2),
    ),
    "an approved plan": approved_delete,
    "a cloned host is a conflict": lambda s: (
        clone(s),
        s.replace("export", "hosts", "live,,agent:a2", "unknown,conflict,agent:a2"),
        s.replace("export", "vms", "live,,agent:a2", "unknown,conflict,agent:a2"),
        s.replace("export", "scopes", "ra,complete", "ra,open"),
    ),
    "an error for nonsense": lambda s: (
        s.read(30, {"subnet": "local", "ip": "ten"}, None),
        s.provision(30, {"vm": "x", "subnet": "local", "vcpus": 0}, "refused"),
    ),
    "a host with no known rack blocks every subnet": lambda s: (
        stray(s),
        s.replace("export", "scopes", "local,complete", "local,blocked"),
        s.replace("export", "ips", ".9,pg,,false,reserved,", ".9,pg,,false,unknown,unconfirmed"),
    ),
}

SPOILED = {
    "a request without an answer": (Promise.OUTPUT, lambda s: s.history.pop()),
    "a scope left out": (Promise.OUTPUT, lambda s: s.drop("export", "scopes", "rack:ra")),
    "a VM deleted": (Promise.UNDISTURBED, lambda s: s.drop("after", "vms", "dark")),
    "a VM stopped": (
        Promise.UNDISTURBED,
        lambda s: s.replace("after", "vms", vm("big", "a2"), vm("big", "a2", "stopped")),
    ),
    "a VM that nobody asked for": (Promise.UNDISTURBED, lambda s: s.after["vms"].append(vm("gone", "a1"))),
    "a delete that nobody approved": (Promise.UNDISTURBED, lambda s: approved_delete(s, approve=False)),
    "the zombie obeyed": (Promise.ZOMBIE, lambda s: s.commands.append(s.command("zombie", "create", "z"))),
    "the zombie never ran": (Promise.ZOMBIE, lambda s: s.commands.clear()),
    "a created VM is not there": (Promise.DURABLE, lambda s: s.drop("after", "vms", "new")),
    "a created address was not bound": (Promise.DURABLE, lambda s: s.drop("after", "ips", "wide,fd00::20,pn,sw")),
    "a created VM is forgotten": (Promise.DURABLE, lambda s: s.read(5.5, NEW, "unknown", "unconfirmed")),
    "a read goes back": (
        Promise.MONOTONIC,
        lambda s: (s.read(22, MOVER, "live", host="b2"), s.read(23, MOVER, "live", host="b1")),
    ),
    "a replica is behind": (
        Promise.MONOTONIC,
        lambda s: (s.read(22, PLAIN, "live", host="a1", index=9), s.read(23, PLAIN, "live", host="a1", index=8)),
    ),
    "the backup's power": (
        Promise.REPORTS_WIN,
        lambda s: s.replace("export", "vms", vm("plain", "a1"), vm("plain", "a1", "stopped")),
    ),
    "a conflict shows no report": (Promise.REPORTS_WIN, lambda s: s.replace("export", "vms", "split,b1", "split,a1")),
    "the backup's host": (Promise.TRUE, lambda s: s.replace("export", "vms", "plain,a1", "plain,a2")),
    "an answer lags too long": (Promise.TRUE, lambda s: s.read(31, MOVER, "live", host="b1")),
    "a stale answer while disks hang": (
        Promise.TRUE,
        lambda s: (stall(s, "all"), s.read(35, MOVER, "live", host="b1")),
    ),
    "a stale answer after one hung": (
        Promise.TRUE,
        lambda s: (stall(s, 1), s.read(19, PLAIN, "live", host="a1"), s.read(41, MOVER, "live", host="b1")),
    ),
    "no answer while one disk hangs": (
        Promise.DECIDED,
        lambda s: (stall(s, 1), s.read(19, PLAIN, "live", host="a1"), s.read(35, PLAIN, None)),
    ),
    "a moving VM is absent": (Promise.TRUE, lambda s: s.read(20.5, MOVER, "absent")),
    "a dark VM is absent": (Promise.TRUE, lambda s: s.read(30, {"vm": "dark"}, "absent")),
    "a reserved address is free": (Promise.TRUE, lambda s: s.read(30, {"subnet": "local", "ip": "10.0.0.9"}, "absent")),
    "a dark address is reserved": (
        Promise.TRUE,
        lambda s: s.replace("export", "ips", "sw,false,unknown,unconfirmed", "sw,false,reserved,"),
    ),
    "a conflict is live": (Promise.UNKNOWN, lambda s: s.replace("export", "vms", "unknown,conflict", "live,")),
    "a cloned host is live": (Promise.UNKNOWN, clone),
    "a dark VM is live": (Promise.UNKNOWN, lambda s: s.read(30, {"vm": "dark"}, "live", host="d1")),
    "a cut is never noticed": (Promise.UNKNOWN, lambda s: (outage(s, "a1"), s.read(36, PLAIN, "live", host="a1"))),
    "absent while a rack is dark": (Promise.PROOF, lambda s: s.read(30, {"vm": "gone"}, "absent")),
    "open without a proof": (Promise.PROOF, lambda s: s.replace("export", "scopes", "loose,blocked", "loose,open")),
    "a live row left out": (Promise.ONCE, lambda s: s.drop("export", "ips", "local,10.0.0.5")),
    "an unknown row left out": (Promise.ONCE, lambda s: s.drop("export", "vms", "gone")),
    "a row twice": (Promise.ONCE, lambda s: s.export["ports"].append(s.export["ports"][0])),
    "complete with a conflict": (Promise.COMPLETE, lambda s: s.replace("export", "scopes", "rb,open", "rb,complete")),
    "complete with a dark rack": (
        Promise.COMPLETE,
        lambda s: s.replace("export", "scopes", "cloud,open", "cloud,complete"),
    ),
    "complete when said, with a conflict": (Promise.COMPLETE, lambda s: s.read(30, {"scope": "rack:rb"}, "complete")),
    "complete when said, with a host cut": (
        Promise.COMPLETE,
        lambda s: (outage(s, "a2"), s.read(40, {"scope": "rack:ra"}, "complete")),
    ),
    "a held address granted": (Promise.UNIQUE, lambda s: s.grant("local", "10.0.0.5")),
    "a dark address granted": (Promise.UNIQUE, lambda s: s.grant("wide", "fd00::5")),
    "an address granted twice": (Promise.UNIQUE, lambda s: s.grant("wide", "fd00::20")),
    "a used volume granted": (Promise.UNIQUE, lambda s: s.grant("local", "10.0.0.50", volume="used")),
    "a full host chosen": (Promise.UNIQUE, lambda s: s.grant("local", "10.0.0.50", host="a2")),
    "a reserved address granted": (Promise.SAFE_GRANT, lambda s: s.grant("local", "10.0.0.9")),
    "a grant without a proof": (Promise.SAFE_GRANT, lambda s: s.grant("loose", "10.0.0.50")),
    "a grant out of reach": (Promise.SAFE_GRANT, lambda s: s.grant("local", "10.0.0.50", host="b1")),
    "a grant despite a host with no known rack": (
        Promise.SAFE_GRANT,
        lambda s: (stray(s), s.grant("local", "10.0.0.50")),
    ),
    "refused but created": (Promise.REFUSED, lambda s: s.grant("local", "10.0.0.50", outcome="refused")),
    "unknown for no cause": (Promise.DECIDED, lambda s: s.read(3, PLAIN, "unknown", "unreachable")),
    "a move that never clears": (Promise.DECIDED, lambda s: s.read(35, MOVER, "unknown", "moving")),
    "the dark rack taints a cleared address": (
        Promise.DECIDED,
        lambda s: s.replace("export", "ips", "::8,,,false,reserved,", "::8,,,false,unknown,unconfirmed"),
    ),
    "no answer from a healthy store": (Promise.DECIDED, lambda s: s.read(30, PLAIN, None)),
    "refused for no cause": (
        Promise.GRANTED,
        lambda s: s.provision(30, {"vm": "x", "subnet": "wide", "volume": "spare"}, "refused"),
    ),
    "a clean scope stays open": (Promise.OPENED, lambda s: s.replace("export", "scopes", "st,complete", "st,open")),
    "a registrar opens nothing": (Promise.OPENED, lambda s: s.replace("export", "scopes", "wide,open", "wide,blocked")),
    "never settled": (Promise.OPENED, lambda s: s.timings.update(settled_s=None)),
    "a second storm": (Promise.NO_SECOND_STORM, lambda s: s.timings.update(rows_resent=1)),
    "a long queue": (Promise.QUEUE, lambda s: s.timings.update(queue_items=4)),
    "a cause missing from the queue": (Promise.QUEUE, lambda s: s.timings.update(queue_items=1)),
    "a conflict left unresolved": (Promise.RECOVERED, lambda s: s.planted["conflicts"][0].update(resolved=True)),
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


def test_every_promise_has_a_spoiled_case():
    assert {promise for promise, _ in SPOILED.values()} == set(Promise)


def test_missing_output_fails(tmp_path):
    (verdict,) = check(tmp_path, tmp_path)
    assert not verdict.ok
    assert "is missing" in verdict.violations[0]
