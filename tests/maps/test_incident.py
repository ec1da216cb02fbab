"""From a lost database to the application's next VM, through the commands, with a real store and a dark host."""

import json

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from examples.panel.story import uuid_of
from tests.maps import hosting, servers
from tests.outsider.cloud import Cloud, until

SERVERS = (
    "SELECT uuid, label, hostname, state, cores FROM servers s JOIN nodes n ON n.id = node_id"
    " JOIN server_specs ON server_id = s.id WHERE deleted_at IS NULL"
)
ADDRESSES = "SELECT address, uuid FROM addresses JOIN nics c ON c.id = nic_id JOIN servers s ON s.id = server_id"
VOLUMES = "SELECT path, uuid FROM volumes JOIN servers s ON s.id = server_id"


def facts(app):
    return [{key: tuple(rest) for key, *rest in app.run(query)} for query in (SERVERS, ADDRESSES, VOLUMES)]


WITH_STAND_INS = "FROM addresses WHERE state = 'used'", "FROM addresses WHERE state <> 'free'"


@pytest.mark.parametrize(
    ("engine", "edits"),
    [
        *(pytest.param(each, (), id=each) for each in servers.ENGINES),
        pytest.param("sqlite", WITH_STAND_INS, id="stand-ins"),
    ],
)
def test_the_panel_comes_back_and_gives_out_nothing_that_is_in_use(engine, edits, tmp_path):
    with (
        servers.installed(engine),
        servers.server(engine, tmp_path / "lost") as lost,
        servers.server(engine, tmp_path / "new") as new,
        Cloud(tmp_path) as cloud,
    ):
        story.first_day(app := Panel(lost.url))
        earlier = lost.dump(tmp_path / "earlier.sql")
        story.second_day(app)
        given = (
            "--map",
            hosting.map_for(engine, tmp_path, *edits),
            "--dump",
            lost.dump(dump := tmp_path / "nightly.sql"),
        )
        cloud.start(*cloud.replicas)
        cloud.add_agents(story.machines(app), racks=story.HOSTS)
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        assert "25 vms" in cloud.cli("doctor", *given)
        cloud.cli("standby", *given, "--roster", "roster/hosts.csv")
        until(lambda: cloud.hosts_are("covered"))
        ready = cloud.cli(
            "readiness", *given, "--earlier", earlier, "--judge", hosting.judge_in(tmp_path), "--json", codes=(0, 1)
        )
        (trial,) = (check for check in json.loads(ready)["checks"] if check["name"] == "repair")
        assert (trial["result"], trial["evidence"]) == ("ok", []), trial
        assert "matches what runs" in cloud.cli("compare", dump, *given[:2])

        cloud.silence("hv3")
        story.days_that_are_lost(app)
        for host, (_, tables) in story.machines(app).items():
            with cloud.editing(host) as old:
                old.update(tables)
        cloud.cli("rebuild", *given, "--roster", "roster/hosts.csv")
        cloud.cli("subnet", "add", "fresh", "--cidr", "10.3.0.0/28", "--gateway", "10.3.0.2", "--network", "back")
        cloud.cli("export", *given, "--verify", "--out", "repair")

        script, back = tmp_path / "repair/verified.sql", ("handback", "--repair", "repair", "--watch", 0, *new.options)
        assert lost.apply(script).returncode, "a database that is not the dump's must stop it"
        new.must(dump)
        cloud.cli(*back, codes=(3,))
        new.must(script)
        assert new.apply(script).returncode, "it must not be applied twice"
        cloud.cli(*back)

        (true, true_addresses, true_volumes), (found, addresses, volumes) = (
            facts(app),
            facts(repaired := Panel(new.url)),
        )
        on_hv3 = {key for key, (_, host, *_) in true.items() if host == "hv3"}
        assert {key for key, (_, _, state, _) in found.items() if state == "held"} == (
            on_hv3 - {uuid_of(29)} | {uuid_of(13), uuid_of(14), uuid_of(27)}
        )
        sure = true.keys() - on_hv3 - {uuid_of(27)}  # That has the MAC of 13, which may have moved to hv3.
        assert found[uuid_of(28)][0] == uuid_of(28), "the dump's server 14 has its name"
        assert all(found[key] == true[key] for key in sure - {uuid_of(28)}) and found[uuid_of(27)][0] == story.AWKWARD
        for ours, theirs in ((addresses, true_addresses), (volumes, true_volumes)):
            assert all(ours[key] == owner for key, owner in theirs.items() if owner[0] in sure)
        offered = {intent["ip"] for intent in repaired.intents() if "ip" in intent}
        assert offered and offered.isdisjoint(true_addresses) and all(ip.startswith("10.3.") for ip in offered)
        assert "10.3.0.2" not in offered, "it is the gateway"
        newest = story.create(repaired, 31, "hv1", "back")
        assert newest > 100_000 and repaired.add_volume(newest, 1) > 100_000

        # The host comes back. A second repair lifts the holds, and deletes one of the two VMs that are gone.
        with cloud.editing("hv1") as tables:
            for table, rows in story.machines(repaired)["hv1"][1].items():
                tables[table] += [row for row in rows if uuid_of(31) in str(row)]
        cloud.start_agent("hv3")
        until(lambda: cloud.hosts_are("connected", "reported", "covered"))
        given = *given[:3], new.dump(tmp_path / "later.sql")
        cloud.cli("rebuild", *given, "--replace-backup", "--roster", "roster/hosts.csv")
        (tmp_path / "approved.txt").write_text('{"vm":"13"}\n{"vm":"3"}\n')
        cloud.cli("export", *given, "--after", "repair", "--delete", "approved.txt", "--out", "again")
        new.must(tmp_path / "again/verified.sql")
        cloud.cli("handback", "--repair", "again", *back[3:])

        found, addresses, _ = facts(repaired)
        assert found.pop(uuid_of(14))[2] == "held" and '"vm":"14"' in (tmp_path / "again/gone.txt").read_text()
        assert "VM 3 is not deleted" in (tmp_path / "again/report.txt").read_text()
        assert found.keys() == true.keys() | {uuid_of(31)}
        assert all(found[key][1:] == true[key][1:] for key in true)
        assert all(addresses[ip] == owner for ip, owner in true_addresses.items())
        offered = {intent["ip"] for intent in repaired.intents() if "ip" in intent}
        assert offered.isdisjoint(true_addresses) and {ip[:5] for ip in offered} == {"10.1.", "10.2.", "10.3.", "2001:"}
