"""See journal/bugs/long-roster-leaves-no-secret.md. `ROLLCALL_CONTROL=1` makes the roster one host shorter."""

import shutil

from msgspec.structs import replace

from rollcall.agent.memory import StateFile, write_memory
from rollcall.model.protocol.agent import Position
from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, setting_up


def test_one_agent_with_a_wrong_memory_does_not_stop_a_store_that_was_rebuilt_with_a_long_roster(tmp_path):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})})
            far = [row("hosts", f"far{number}", "hypervisor", "r2", 1, 1) for number in range(998 if CONTROL else 999)]
            shutil.rmtree(tmp_path / "roster")
            write_tables(tmp_path / "roster", {"hosts": cloud.hosts + far})
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.spawn("order", "rebuild", *ORDER)
            until(lambda: cloud.hosts_are("covered"))
            cloud.kill("a")
            memory = StateFile(state := tmp_path / "agents/a/state").read()
            assert memory
            write_memory(state, replace(memory, position=Position(10**9, b"never told")))
            cloud.start_agent("a")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("declined"))
            phase = until(lambda: cloud.get(0, "status")[1].get("phase"))
        assert phase != "rolled-back"
