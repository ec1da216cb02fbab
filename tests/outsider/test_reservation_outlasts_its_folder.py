"""A restore loses two reservations. One's host has lost its memory, and the other's its whole state folder."""

import shutil

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import rebuilt
from tests.outsider.test_own_scheduler import MACHINES, TERMS, decided, granted, held
from tests.outsider.test_requests_through_restores import help_the_store, restore
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store


@pytest.mark.parametrize("has_second_copy", [True, False])
def test_the_store_learns_both_again(tmp_path, has_second_copy):
    with rebuilt(tmp_path, MACHINES, {}) as cloud:
        restart_the_store(cloud, copy)
        kept = [granted(cloud, "reserve", *TERMS, "--host", host)[1] for host in "ab"]
        for host in "ab":
            cloud.kill(host)
        (tmp_path / "agents/a/state/memory").write_bytes(b"damaged")
        shutil.rmtree(tmp_path / "agents/b/state")
        if not has_second_copy:
            (kept_with_credentials,) = (tmp_path / "agents/b").rglob("reservations-1.json")
            kept_with_credentials.unlink()
        restart_the_store(cloud, restore)
        for host in "ab":
            cloud.start_agent(host)
        until(lambda: help_the_store(cloud) or set(held(cloud) or ()) == {each["request"] for each in kept})
        for each in kept:
            rival = (
                "--ip",
                "any",
                "--ip",
                each["ports"][1]["ip"],
                "--request",
                f"{cloud.get(0, 'era')[1]}-{each['host']}",
            )
            assert decided(cloud, "provision", *TERMS, *rival)["outcome"] == "refused"
