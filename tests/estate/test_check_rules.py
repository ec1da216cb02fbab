"""Each rule of evidence, and each kind of harm: a run that the checker must fail beside one that it must pass."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample, fields, vm
from tests.estate.test_check_knowledge import add_host, all_answer, block_local, command, refuse

MOVER = {"vm": "mover"}


def on_machines(s, table, *rows):
    for folder in (s.live, s.after):
        folder[table] = [*folder[table], *rows]


def uncable(s):
    for folder in ("live", "after"):
        s.drop(folder, "links", "sw,a2")


def hidden(s, subnet="local", ip="10.0.0.50"):
    """A dark host in rack ra that nothing names, whose address is then given out."""
    add_host(s, "n1,hypervisor,ra,16,16000", (0, "cut"))
    on_machines(s, "ips", f"{subnet},{ip},ph,n1,false")
    s.grant(subnet, ip)


def attested(s, named):
    """The dark host is attested, but runs, and its address is given out after a release."""
    on_machines(s, "ips", "loose,10.0.0.50,pd,d1,false")
    s.backup["ips"] += ["loose,10.0.0.50,pd,,false"] * named
    for words in ("roster confirm", "attest --rack rd", "release --all"):
        command(s, 10, words, 0)
    s.grant("loose", "10.0.0.50")
    s.replace("export", "scopes", "loose,blocked", "loose,open")
    s.timings.update(queue_items=2)


def retired(s, back):
    """The dark host is retired, but runs. Its address is given out after a release."""
    on_machines(s, "ips", "loose,10.0.0.50,pd,d1,false")
    for words in ("roster confirm", "retire --rack rd", "release --all"):
        command(s, 10, words, 0)
    s.events += [{"at": 12, "fault": "heal", "rack": "rd"}] * back
    s.grant("loose", "10.0.0.50")


def sealed(s, words):
    command(s, 10, words, 0)
    s.grant("loose", "10.0.0.50")


def overlapping(s, network, ip):
    s.backup["subnets"] = [*s.backup["subnets"], f"old,{network},10.0.0.0/25,ra,"]
    s.export["subnets"].append(f"old,{network},10.0.0.0/25,ra,,reserved,,backup")
    all_answer(s)
    s.grant("old", ip)


def attribute(s, name, value):
    """The backup alone says this of the subnet `local`."""
    s.further["backup", "subnets"] = f",{name}"
    s.backup["subnets"] = [f"{row},{value}" if row.startswith("local") else row for row in s.backup["subnets"]]


def stored_as(s, volume, image):
    """Storage reports a volume under another id than the backup's."""
    s.further["backup", "volumes"] = ",backend_id"
    s.backup["volumes"] = [f"{volume},st,10,p,false,{image}"]
    for folder in ("live", "after"):
        s.replace(folder, "volumes", volume, image)
        getattr(s, folder)["exports"] = []


def move(s, at, host, verb, name="mover", **more):
    s.events.append({"at": at, "host": host, verb: {"vms": [fields("vms", vm(name, host))]}, **more})


def arrives_and_is_deleted(s, leaves_as="", arrives_as=""):
    all_answer(s)
    s.events[2]["migration"], s.events[3]["migration"] = leaves_as, arrives_as
    move(s, 25, "b2", "remove", why="deleted")


def copy_is_deleted(s):
    all_answer(s)
    move(s, 20, "b1", "remove", "split", why="migrated")
    move(s, 25, "b2", "remove", "split", why="deleted")


def traced(s):
    all_answer(s)
    s.backup["ports"] = ["pg,a1,gone,n2,m9"]
    on_machines(s, "ips", "wide,fd00::9,pg,sw,false")


def export_is_used(s, since_the_order):
    """Another VM has the volume of one that is gone."""
    all_answer(s)
    s.backup["attachments"] = ["spare,gone,a1"]
    on_machines(s, "exports", "spare,st,a1")
    s.after["attachments"] = [*s.after["attachments"], "spare,plain,a1"]
    if since_the_order:
        s.events.append({"at": 1, "host": "a1", "add": {"attachments": [fields("attachments", "spare,plain,a1")]}})
    else:
        s.live["attachments"] = [*s.live["attachments"], "spare,plain,a1"]
    read_gone(s, "unknown")


def returns_to_its_volume(s, bound):
    add_host(s, "sw2,switch,rd,,", (0, "cut"), listed=True)
    s.backup["subnets"] = s.live["subnets"] = [*s.live["subnets"], "far,n5,10.5.0.0/24,,sw2"]
    s.backup |= {"ports": ["pg,a1,gone,n5,m9"], "attachments": ["spare,gone,a1"]}
    on_machines(s, "ips", *["far,10.5.0.9,pg,sw2,false"] * bound)
    s.grant("local", "10.0.0.50", volume="spare")
    s.events.append({"at": 40, "host": "b1", "add": {"attachments": [fields("attachments", "spare,gone,b1")]}})
    s.after["attachments"].append("spare,gone,b1")


def read_gone(s, state):
    s.read(40, {"vm": "gone"}, state, "unconfirmed" * (state == "unknown"))


def violations(s, folder, promise):
    """Leaves out the export's rows, which these cases do not keep in step with their events."""
    return [
        text
        for text in s.broken(folder).get(promise.value, ())
        if not text.startswith(("Export, vms", "Export, ips", "Export, hosts"))
    ]


CASES = {
    "a rack whose cables leave out a hypervisor is not complete": (
        Promise.COMPLETE,
        uncable,
        lambda s: (uncable(s), command(s, 10, "roster confirm", 0)),
    ),
    "nor are its addresses free": (
        Promise.SAFE_GRANT,
        lambda s: (uncable(s), s.grant("local", "10.0.0.50")),
        lambda s: s.grant("local", "10.0.0.50"),
    ),
    "until the roster is confirmed": (
        Promise.GRANTED,
        lambda s: (uncable(s), all_answer(s), refuse(s)),
        lambda s: (uncable(s), block_local(s)),
    ),
    "a host that nothing names is an excuse only if the evidence is whole": (
        Promise.UNIQUE,
        lambda s: (uncable(s), hidden(s)),
        hidden,
    ),
    "an address that was never bound is an excuse only if nothing names it": (
        Promise.UNIQUE,
        lambda s: (hidden(s, "wide", "fd00::50"), s.backup["ips"].append("wide,fd00::50,ph,,false")),
        lambda s: hidden(s, "wide", "fd00::50"),
    ),
    "so is a false attestation": (Promise.UNIQUE, lambda s: attested(s, True), lambda s: attested(s, False)),
    "and a retirement, until the host is back": (Promise.UNIQUE, lambda s: retired(s, 1), lambda s: retired(s, 0)),
    "a seal covers only the subnets that it names": (
        Promise.SAFE_GRANT,
        lambda s: (command(s, 9, "attest --rack rd", 0), sealed(s, "seal local")),
        lambda s: (command(s, 9, "attest --rack rd", 0), sealed(s, "seal loose")),
    ),
    "and only those whose hosts have all answered or are attested": (
        Promise.SAFE_GRANT,
        lambda s: sealed(s, "seal --all"),
        lambda s: (command(s, 9, "attest --rack rd", 0), sealed(s, "seal --all")),
    ),
    "overlapping ranges on one network are one address space": (
        Promise.UNIQUE,
        lambda s: overlapping(s, "n1", "10.0.0.5"),
        lambda s: overlapping(s, "n9", "10.0.0.5"),
    ),
    "a gateway is never given out": (
        Promise.UNIQUE,
        lambda s: (attribute(s, "gateway_ip", "10.0.0.1 10.0.0.50"), s.grant("local", "10.0.0.50")),
        lambda s: (attribute(s, "gateway_ip", "10.0.0.1"), s.grant("local", "10.0.0.50")),
    ),
    "nor an address outside the pools": (
        Promise.UNIQUE,
        lambda s: (attribute(s, "allocation_pools", "10.0.0.20-10.0.0.49"), s.grant("local", "10.0.0.50")),
        lambda s: (attribute(s, "allocation_pools", "10.0.0.20-10.0.0.50"), s.grant("local", "10.0.0.50")),
    ),
    "a volume is taken under its backend's id too": (
        Promise.UNIQUE,
        lambda s: (stored_as(s, "used", "image"), s.grant("local", "10.0.0.50", volume="image")),
        lambda s: (stored_as(s, "spare", "image"), s.grant("local", "10.0.0.50", volume="image")),
    ),
    "a second copy is no arrival": (
        Promise.TRUE,
        lambda s: (copy_is_deleted(s), s.read(40, {"vm": "split"}, "absent")),
        lambda s: (arrives_and_is_deleted(s), s.read(40, MOVER, "absent")),
    ),
    "nor is that of another migration": (
        Promise.TRUE,
        lambda s: (arrives_and_is_deleted(s, "m1", "m2"), s.read(40, MOVER, "absent")),
        lambda s: (arrives_and_is_deleted(s, "m1", "m1"), s.read(40, MOVER, "absent")),
    ),
    "a flight that has ended holds nothing up": (
        Promise.DECIDED,
        lambda s: (arrives_and_is_deleted(s), s.read(40, MOVER, "unknown", "moving")),
        lambda s: (copy_is_deleted(s), s.read(40, {"vm": "split"}, "unknown", "moving")),
    ),
    "the cloud is not complete while a flight is open": (
        Promise.COMPLETE,
        lambda s: (copy_is_deleted(s), s.read(40, {"scope": "cloud"}, "complete")),
        lambda s: (copy_is_deleted(s), move(s, 26, "a1", "add", "split"), s.read(40, {"scope": "cloud"}, "complete")),
    ),
    "a VM that left a trace is not absent": (
        Promise.PROOF,
        lambda s: (traced(s), read_gone(s, "absent")),
        lambda s: (traced(s), command(s, 20, "abandon gone", 0), read_gone(s, "absent")),
    ),
    "nor is its volume free because the registrar that has the trace is dark": (
        Promise.UNIQUE,
        lambda s: returns_to_its_volume(s, bound=True),
        lambda s: returns_to_its_volume(s, bound=False),
    ),
    "one that left none is": (
        Promise.DECIDED,
        lambda s: (all_answer(s), read_gone(s, "unknown")),
        lambda s: (traced(s), read_gone(s, "unknown")),
    ),
    "unless its export was taken over only after it had left": (
        Promise.DECIDED,
        lambda s: export_is_used(s, since_the_order=False),
        lambda s: export_is_used(s, since_the_order=True),
    ),
    "off is not empty": (
        Promise.TRUE,
        lambda s: (command(s, 10, "attest --rack rd", 0), s.read(30, {"vm": "dark"}, "absent")),
        lambda s: (command(s, 10, "retire --rack rd", 0), s.read(30, {"vm": "dark"}, "absent")),
    ),
    "a read does not go back from a host that an unknown one showed": (
        Promise.MONOTONIC,
        lambda s: (s.read(22, MOVER, "unknown", "conflict", "b2"), s.read(23, MOVER, "live", host="b1")),
        lambda s: (s.read(22, MOVER, "unknown", "conflict", "b1"), s.read(23, MOVER, "live", host="b2")),
    ),
    "a caller's id needs every hypervisor's answer": (
        Promise.SAFE_GRANT,
        lambda s: s.grant("local", "10.0.0.50", vm="web-7"),
        lambda s: (all_answer(s), s.grant("local", "10.0.0.50", vm="web-7")),
    ),
    "and is then granted": (
        Promise.GRANTED,
        lambda s: (all_answer(s), s.provision(30, {"vm": "web-7", "subnet": "local"}, "refused")),
        lambda s: s.provision(30, {"vm": "web-7", "subnet": "local"}, "refused"),
    ),
    "a complete scope shows all that runs in it": (
        Promise.COMPLETE,
        lambda s: s.drop("export", "vms", "big"),
        lambda s: s.drop("export", "vms", "mover"),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_the_wrong_run_fails_and_its_twin_passes(tmp_path, case):
    promise, wrong, right = CASES[case]
    wrong(spoiled := Sample())
    right(twin := Sample())
    assert violations(spoiled, tmp_path / "wrong", promise)
    assert not violations(twin, tmp_path / "right", promise)


@pytest.mark.parametrize(
    ("network", "ip", "missed"), [("n1", "10.0.0.5", False), ("n1", "10.0.0.9", True), ("n9", "10.0.0.5", True)]
)
def test_an_address_goes_without_a_row_only_if_its_holder_on_that_network_has_one(tmp_path, network, ip, missed):
    s = Sample()
    s.backup["subnets"] = [*s.backup["subnets"], f"old,{network},10.0.0.0/25,ra,"]
    s.export["subnets"].append(f"old,{network},10.0.0.0/25,ra,,reserved,,backup")
    s.backup["ips"].append(f"old,{ip},p1,,false")
    assert bool(s.broken(tmp_path).get(Promise.ONCE.value)) == missed
