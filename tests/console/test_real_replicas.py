"""The console in Chromium, over real `rollcall server` processes."""

import json
import os
import shutil
import subprocess

import pytest
from playwright.sync_api import Error, expect

from tests.api.scripted import eventually
from tests.cli.test_real_cluster import Cluster


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as running:
        running.rebuild()
        eventually(lambda: "3 of 3 working" in running.run("status"), 60)
        yield running


def stop(cluster, *numbers):
    for number in numbers:
        server = cluster.servers.pop(number)
        server.terminate()
        server.wait()


def test_one_replica_down_is_named_and_one_replica_up_says_only_no_quorum(visit, proxy_to, cluster):
    page = visit(proxy_to(cluster.site))
    page.goto("")
    expect(page.locator(".rack")).to_have_count(2)
    expect(page.get_by_role("alert")).not_to_contain_text("Replica")
    assert "3 of 3 working; 1 more can fail" in cluster.run("status")

    stop(cluster, 1)
    notice = "Replica 1 does not answer. No more can fail"
    expect(page.get_by_role("alert")).to_contain_text(notice)
    printed, replica = cluster.run("status"), cluster.json("status")["replica"]
    assert notice in printed and "2 of 3 working; 0 more can fail" in printed
    assert (replica["replicas"], replica["silent"], replica["can_fail"]) == (3, [1], 0)

    stop(cluster, 0, 2)
    cluster.start(0)
    page.reload()
    expect(page.get_by_role("alert")).to_contain_text("No quorum.")
    expect(page.locator("main")).to_have_text("Nothing is known yet.")


@pytest.mark.skipif(not shutil.which("pk12util"), reason="libnss3-tools is not installed")
@pytest.mark.parametrize("has_certificate", [True, False])
def test_direct_access_takes_a_client_certificate(chromium, launch_options, replicas, tmp_path, has_certificate):
    """The steps of docs/console.md, so that Chromium's own TLS judges the replica's certificate and offers ours."""
    credentials, address = replicas.site.client_config("read").parent / "credentials", replicas.site.replicas[0].api
    (store := tmp_path / ".pki/nssdb").mkdir(parents=True)
    steps = [
        f"certutil -d sql:{store} -N --empty-password",
        f"certutil -d sql:{store} -A -n rollcall -t C,, -i ca.pem",
        f"openssl pkcs12 -export -in cert.pem -inkey key.pem -out {tmp_path}/read.p12 -passout pass:x",
        f"pk12util -d sql:{store} -i {tmp_path}/read.p12 -W x",
    ]
    for step in steps if has_certificate else steps[:2]:
        subprocess.run(step.split(), cwd=credentials, check=True, capture_output=True)
    choice = {"auto_select_certificate": {f"https://{address},*": {"setting": {"filters": [{}]}}}}  # For the dialog.
    (profile := tmp_path / "profile/Default").mkdir(parents=True)
    (profile / "Preferences").write_text(json.dumps({"profile": {"content_settings": {"exceptions": choice}}}))
    home = os.environ | {"HOME": str(tmp_path)}
    with chromium.launch_persistent_context(profile.parent, env=home, **launch_options) as context:
        page = context.new_page()
        if has_certificate:
            page.goto(f"https://{address}/")
            expect(page.get_by_role("heading", name="Cloud open")).to_be_visible()
            expect(page.get_by_text("Nothing to decide.")).to_be_visible()
        else:
            with pytest.raises(Error, match=r"ERR_(BAD_SSL_CLIENT_AUTH_CERT|CONNECTION_|EMPTY_RESPONSE|SOCKET_)"):
                page.goto(f"https://{address}/")
            assert not replicas.got("status")
