"""A wrong map must fail the nightly rehearsal, which names its section and a row that shows it."""

import json
import re

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from tests.maps import hosting, servers
from tests.outsider.cloud import Cloud, until

# The edits that make each, the section that must be named, and a pattern for the row.
WRONG = {
    "a unit that is wrong in both directions": (
        ("p.memory_kb / 1024 AS", "p.memory_kb AS", "r.ram_mb * 1024", "r.ram_mb"),
        "read vms",
        r"vm \d+ has ram_mb \d+ in the dump, and \d+ on its machine",
    ),
    "a unit that is wrong in the repair": (
        ("r.ram_mb * 1024", "r.ram_mb * 1048576"),
        "repair sizes",
        r"vm \S+ was staged to \w+, but has ram_mb",
    ),
    "a wrong column that is never read": (
        ("r.vcpus * 100", "r.vcpus"),
        "repair sizes",
        r"server_specs.cpu_shares, server_id \d+: the repair leaves \d+, and the application \d+00",
    ),
    "a forgotten column that is never read": (
        (", cpu_shares = r.vcpus * 100", ""),
        "server_specs.cpu_shares",
        r"server_specs.cpu_shares, server_id \d+",
    ),
    "an update with a lost join": (
        ("FROM rc_vms r WHERE p.server_id = r.vm", "FROM rc_vms r"),
        "repair sizes",
        r"vm \S+ was",
    ),
    "a step that acts with nothing staged": (
        ("rollcall: repair counters\n", "rollcall: repair counters\nUPDATE servers SET plan_id = 2;\n"),
        "repair counters",
        r"servers: id \d+ is changed",
    ),
    "a trigger that writes elsewhere": ((", events\n", "\n"), "repair new servers", r"events: id \d+ is added"),
    "a deletion that is not declared": (
        ("-- rollcall: deletes nics,", "-- rollcall: writes nics\n-- rollcall: deletes"),
        "repair cards",
        r"nics: id \d+ is deleted",
    ),
    "a difference with no step": (
        ("UPDATE volumes SET server_id = NULL WHERE id IN", "SELECT 1 FROM volumes WHERE id IN"),
        "repair volumes",
        r"volume \d+ must not be on VM \d+",
    ),
    "no lock": (
        ("WHEN r.locked OR r.power", "WHEN r.power"),
        "repair servers",
        r"no lock, although its host is silent",
    ),
    "a lock that the application ignores": (
        ("'held'", "'frozen'"),
        "repair servers",
        r"vm \d+ is locked, because",
    ),
    "no withholding": (
        ("SET state = 'blocked'", "SET state = 'free'"),
        "repair withheld",
        r"address 10\.\S+ of subnet \d is not proven free",
    ),
    "withholding that the application ignores": (
        ("SET closed = true", "SET bridge = bridge", "FROM subnets WHERE closed", "FROM subnets WHERE NOT pooled"),
        "repair withheld",
        r"2001:\S+ of subnet 2 is not proven free",
    ),
    "withholding that reaches a proven subnet": (
        (
            "'blocked' FROM rc_withheld r WHERE a.subnet_id = r.subnet AND a.address = r.first_ip",
            "'blocked' FROM rc_withheld r WHERE a.state = 'free'",
        ),
        "repair withheld",
        r"address 10\.\S+ of subnet \d is proven free, but is no longer offered",
    ),
    "a counter that does not leap": (
        ("SET last_id = r.last_volume", "SET last_id = last_id"),
        "read volumes",
        r"counters.last_id is \d+, and not 100",
    ),
    "a read that includes deleted rows": (
        ("WHERE s.deleted_at IS NULL;\n\n-- rollcall: read ports", "JOIN plans ON true;\n\n-- rollcall: read ports"),
        "read vms",
        r"vm \d+, uuid",
    ),
    "cards that are read by the wrong column": (
        ("bridge AS network, mac FROM nics", "bridge AS network, id AS mac FROM nics"),
        "read ports",
        r"port \S+",
    ),
    "a name that is not kept apart": (
        ("WHEN r.name_taken THEN", "WHEN false THEN"),
        "repair servers",
        r"servers.label",
    ),
    "a release that leaves a subnet closed": (
        ("SET closed = false", "SET closed = closed"),
        "repair released",
        r"address \S+ of subnet \d+ is proven free, but still withheld",
    ),
    "a deletion that leaves the VM": (
        ("deleted_at = CURRENT_TIMESTAMP, ", ""),
        "repair approved deletions",
        r"vm \d+ is still there",
    ),
    "no volumes, although a storage agent lists them": (
        ("read volumes, ids from counters.last_id", "check volumes", "read attachments", "check attachments"),
        "no `read volumes`",
        r"vm \d+ has volume \d+",
    ),
    "a failed check": (
        ("WHERE s.deleted_at IS NOT NULL;", "WHERE s.plan_id = 2;"),
        "check no card",
        r"id \d+, mac ",
    ),
}


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """Gives a function that rehearses the example's map with some edits, and returns the exit code and the check."""
    folder = tmp_path_factory.mktemp("night")
    with servers.installed("sqlite"), servers.server("sqlite", folder / "db") as server, Cloud(folder) as cloud:
        story.first_day(app := Panel(server.url))
        earlier = server.dump(folder / "earlier.sql")
        story.second_day(app)
        given = "--map", hosting.map_for("sqlite", folder), "--dump", server.dump(folder / "nightly.sql")
        cloud.start(*cloud.replicas)
        cloud.add_agents(story.machines(app), racks=story.HOSTS)
        cloud.ready()
        cloud.cli("standby", *given, "--roster", "roster/hosts.csv")
        until(lambda: cloud.hosts_are("covered"))

        def rehearse(*edits, code):
            hosting.map_for("sqlite", folder, *edits)
            options = "--earlier", earlier, "--judge", hosting.judge_in(folder), "--no-daemons", "--json"
            checks = json.loads(cloud.cli("readiness", *given, *options, codes=(code,)))["checks"]
            return next(check for check in checks if check["name"] == "repair")

        yield rehearse


def test_each_wrong_map_fails_and_the_right_one_then_passes(night):
    missed = {}
    for name, (edits, section, row) in WRONG.items():
        check = night(*edits, code=1)
        said = "\n".join([check["detail"], *check["evidence"]])
        if not (check["result"] == "failed" and section in check["detail"] and re.search(row, said)):
            missed[name] = said
    assert not missed, "\n\n".join(f"{name}:\n{said}" for name, said in missed.items())
    assert night(code=0)["result"] == "ok"
    check = night("rc_released", "(SELECT * FROM rc_withheld WHERE false)", code=0)
    assert check["result"] == "warning" and "no later repair can release" in check["evidence"][0]
