"""The client knows the replicas by name, and each lookup takes as long as it does when a name server is down."""

import json
import subprocess

import pytest

from tests.outsider.cloud import Cloud
from tests.outsider.small_cloud import setting_up

SHIM = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int getaddrinfo(void *name, void *port, void *hints, void *found) {
    sleep(SECONDS);
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""


@pytest.mark.parametrize("lookup_s", [0, 6])
def test_no_working_replica_is_said_to_have_failed(tmp_path, monkeypatch, lookup_s):
    build = ["cc", "-shared", "-fPIC", f"-DSECONDS={lookup_s}", "-xc", "-o", tmp_path / "slow.so", "-"]
    subprocess.run(build, input=SHIM, check=True)
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            config = cloud.site / "clients/operate/client.toml"
            config.write_text(config.read_text().replace("127.0.0.1", "localhost"))
            monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "slow.so"))
            said = json.loads(cloud.cli("doctor", "--json", codes=(0, 1)))
        assert "no answer" not in str(said)
