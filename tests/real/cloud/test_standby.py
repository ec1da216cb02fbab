"""A standby beside a living OpenStack. The tests run in order, on one cloud."""

# Clouds: 2025.1-ovn-cells

import pytest

from tests.real.cloud.scene import Scene, processes
from tests.real.lab.nodes import CommandFailed, wait_for


@pytest.fixture(scope="module")
def scene(cloud, operator):
    scene = Scene(cloud)
    scene.play()
    operator.install(scene.dump)
    operator.run("standby", "--backup", scene.dump)
    operator.wait_for_hosts()
    return scene


def test_the_trial_of_an_old_dump_verifies_while_every_daemon_runs_free(scene, operator):
    with pytest.raises(CommandFailed, match="never tried"):
        operator.run("readiness")
    found = wait_for("a trial", lambda: operator.ask("readiness", "--dump", scene.dump, *operator.northbound()))
    assert found["trial"]["verified"] and not any(host["fenced"] for host in operator.hosts().values())
    assert "rollcall plan hold" in found["forecast"]["steps"] and found["outlook"]["hand_back_s"] >= 660


def test_what_happened_since_the_dump_is_no_drift_and_a_fresh_dump_differs_in_nothing(cloud, scene, operator):
    drift = operator.ask("drift", "list", "--only", "recent")
    causes = {item["id"]: item["cause"] for item in drift["items"] if item["kind"] == "vm"}
    assert causes[scene.vms["newborn"]] == "rogue" and not any(drift["lasting"].values())
    operator.run("standby", "--backup", cloud.database.dump(operator.folder / "fresh.sql", *cloud.lost_databases))
    wait_for("no drift", lambda: operator.run("drift", "list").startswith("Lasting: none. Recent: 0."))


def test_one_command_goes_from_the_loss_back_to_standby(cloud, scene, operator):
    before = {name: processes(node) for name, node in cloud.hypervisors.items()}
    cloud.lose_databases()
    answers = operator.recover(operator.folder / "fresh.sql", "--watch=0")
    assert {"lost", "hosts", "hold", "repair"} <= answers.keys() and len(answers) <= 8
    assert operator.ask("status")["phase"] == "standby"
    assert {name: processes(node) for name, node in cloud.hypervisors.items()} == before
    assert scene.server("newborn")["status"] == "ACTIVE"
