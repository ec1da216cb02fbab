"""An agent has the addresses of a lost store and of its successor. The lost one returns while the other observes."""

import contextlib
import re
import shutil

import pytest

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import rebuilt, setting_up
from tests.outsider.test_host_that_awaited_a_signature import BACKUP, folders, view


@pytest.mark.parametrize("returns", [False, True])
def test_the_new_stores_rebuild_fences_it(tmp_path, returns):
    first, second = folders(tmp_path)
    with rebuilt(first, {"a": ("hypervisor", {})}, BACKUP) as old, Cloud(second) as new:
        with setting_up():
            for name in ("a", *old.replicas):
                old.kill(name)
            for path in old.site.glob("**/*"):
                if path.suffix in (".pem", ".key", ".pub"):
                    shutil.copy(path, new.site / path.relative_to(old.site))
            config, both = first / "agents/a/agent.toml", [f"127.0.0.1:{each.port + 1}" for each in (old, new)]
            config.write_text(re.sub(r"gateways = \[[^]]*]", f"gateways = {both}", config.read_text()))
            new.start(*new.replicas)
            old.start_agent("a")
            new.hosts = old.hosts
            write_tables(second / "roster", {"hosts": new.hosts})
            new.rebuild(BACKUP, "--observe")
            if returns:
                old.start(*old.replicas)
                with contextlib.suppress(AssertionError):
                    until(lambda: new.hosts_are("silent"), 20)
            new.spawn("rebuild", "rebuild", *ORDER)
            until(lambda: new.read(0, "status")["generation"])
        until(lambda: view(new, "a").get("fenced"), 10 if returns else 60)
