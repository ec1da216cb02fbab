"""See journal/bugs/flights-that-end-too-soon.md."""

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, roll_call, setting_up
from tests.outsider.test_midway_is_lost import fate, web
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

MIGRATED = {"why": "migrated", "migration": "lost-move"}


def cloud_with(folder, on_a):
    return rebuilt(
        folder, {"a": ("hypervisor", on_a), "b": ("hypervisor", {})}, {"subnets": [SUBNET]}, gap_s=LONG_GAP_S
    )


def lose(cloud, tables, *changes):
    """Only a history that is lost was told of these changes on `a`. In the control, the store is only restarted."""
    restart_the_store(cloud, copy)
    settle(cloud, 2)
    change(cloud, "a", tables, *changes)
    roll_call(cloud)
    cloud.kill("a")
    cloud.start_agent("a")
    restart_the_store(cloud, (lambda *_: None) if CONTROL else restore)
    until(lambda: CONTROL or cloud.get(0, "status")[1].get("phase") == "rolled-back")
    cloud.advance()
    settle(cloud, 2)


def test_an_aborted_copy_that_stops_and_is_removed_during_the_retry_is_not_its_arrival(tmp_path):
    """In the control, the copy stays `migrating-in`."""
    left = web("b", "migrating-in" if CONTROL else "stopped")
    with cloud_with(tmp_path, web("a")) as cloud:
        with setting_up():
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "b", web("b", "migrating-in"))
            change(cloud, "a", web("a"))
            change(cloud, "a", web("a", "migrating-out"))
            change(cloud, "b", left)
            change(cloud, "a", {})
            roll_call(cloud)
            change(cloud, "b", {}, {"remove": left, "why": "deleted"})
            roll_call(cloud)
            found = fate(cloud)
        assert found == ("moving", "refused")


def test_a_port_with_no_vm_whose_departure_was_lost_in_a_restore_is_unknown(tmp_path):
    port = {"ports": [web("a")["ports"][0] | {"vm": ""}], "ips": web("a")["ips"]}
    with cloud_with(tmp_path, port) as cloud:
        with setting_up():
            lose(cloud, {}, {"remove": port} | MIGRATED)
            found = verdict(cloud, "port", "port-web"), fate(cloud)[1]
        assert found == ("unconfirmed", "refused")


def test_so_is_a_vm_once_the_definition_that_it_left_behind_is_removed(tmp_path):
    definition = web("a", "stopped")
    with cloud_with(tmp_path, web("a")) as cloud:
        with setting_up():
            lose(cloud, definition, {"remove": web("a")} | MIGRATED, {"add": definition})
            change(cloud, "a", {}, {"remove": definition, "why": "deleted"})
            roll_call(cloud)
            found = fate(cloud)
        assert found == ("unconfirmed", "refused")
