"""`rollcall recover` through a map, from a standby and beside a dark host."""

import json
import shutil

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from tests.cli.recovering import answering, due, question
from tests.maps import hosting, servers
from tests.outsider.cloud import Cloud, until


@pytest.mark.parametrize("engine", ["sqlite", "postgresql"])
def test_it_releases_nothing_until_the_database_shows_the_repair(engine, tmp_path):
    with (
        servers.installed(engine),
        servers.server(engine, tmp_path / "lost") as lost,
        servers.server(engine, tmp_path / "new") as new,
        Cloud(tmp_path) as cloud,
    ):
        story.first_day(app := Panel(lost.url))
        story.second_day(app)
        given = "--map", hosting.map_for(engine, tmp_path), "--dump", lost.dump(dump := tmp_path / "nightly.sql")
        cloud.start(*cloud.replicas)
        cloud.add_agents(story.machines(app), racks=story.HOSTS)
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        cloud.cli("standby", *given, "--roster", "roster/hosts.csv")
        until(lambda: cloud.hosts_are("covered"))
        cloud.silence("hv3")
        story.days_that_are_lost(app)
        for host, (_, tables) in story.machines(app).items():
            with cloud.editing(host) as old:
                old.update(tables)

        given = *given, "--watch", 0, *new.options
        assert question(cloud, *given, *answering("lost=yes")) == "daemons=yes" and due(cloud) == ("hold", "asking")
        cloud.cli("recover", *given, *answering("daemons=no"), codes=(3,))
        assert "You can restore" not in cloud.log("cli") and "Do not restore" in cloud.log("cli")
        given = *given, *answering("daemons=yes")
        hosts = question(cloud, *given)
        assert "You can restore" in cloud.log("cli")
        assert hosts == f"hosts={len(cloud.hosts)}"
        assert cloud.log("cli").count("Read the backup") == 1, "the standby has it already"
        queue = question(cloud, *given, *answering(hosts))
        assert queue.startswith("queue="), "beside hv3 no subnet can be sealed"
        assert ": no answer" in cloud.log("cli")
        assert "will give out none: 3 of 3" in cloud.cli("recover", *given, *answering("seal=no"), "--json", codes=(3,))
        assert question(cloud, *given, *answering("seal=no", queue)) == "repair=yes"
        assert due(cloud) == ("place", "asking") and "as by a firewall rule: hv3." in cloud.log("cli")
        new.must(dump)
        cloud.cli("recover", *given, *answering("repair=yes"), codes=(3,))
        assert "database-differs" in cloud.log("cli") and cloud.read(0, "handback")["stage"] == "closed"

        new.must(tmp_path / "repair/verified.sql")
        shutil.rmtree(tmp_path / "repair")  # As on another machine.
        assert "begun on" in cloud.cli("recover", "--json", codes=(3,))
        assert "The recovery has ended" in (end := cloud.cli("recover", *given))
        assert "still silent: hv3." in end and "VMs that the repair locks: " in end and "withholds: 3 of 3." in end
        assert not (tmp_path / "repair").exists() and (tmp_path / "repair-from-store/holds.json").exists()
        assert story.uuid_of(28) in {uuid for (uuid,) in Panel(new.url).run("SELECT uuid FROM servers")}
        generation = cloud.read(0, "status")["generation"]
        assert "has ended" in cloud.cli("recover", *given, *answering("lost=yes"))
        assert (now := cloud.read(0, "status"))["phase"] == "standby" and now["generation"] == generation

        held = json.loads((tmp_path / "repair-from-store/holds.json").read_text())
        (tmp_path / "repair-from-store").rename(tmp_path / "repair")
        cloud.cli("standby", *given[:4])
        assert question(cloud, *given) == "lost=yes", "a backup that reads like the last is still a new one"
        given = *given[:3], new.dump(tmp_path / "repaired.sql"), *given[4:]
        answers = ["lost=yes", "seal=no"]
        while (asked := question(cloud, *given, *answering(*answers))) != "repair=yes":
            answers.append(asked)
        assert held["vms"] and held["withheld"] and len(list(tmp_path.glob("repair-generation-*/holds.json"))) == 1
        carried = json.loads((tmp_path / "repair/holds.json").read_text())
        assert set(carried["vms"]) >= set(held["vms"]) and carried["withheld"] == held["withheld"]

        cloud.start_agent("hv3")
        until(lambda: cloud.hosts_are("covered"))
        before = (tmp_path / "repair/report.txt").read_text()
        assert question(cloud, *given) == "repair=yes"
        assert (tmp_path / "repair/report.txt").read_text() != before, "hv3 has returned"
