"""See journal/bugs/console-keeps-a-silent-host-live.md."""

import contextlib
import re
import shutil
import signal

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up, state

HIDE = """hidden => {
    Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
}"""


@contextlib.contextmanager
def console(cloud):
    cloud.spawn("console", "console")
    address = until(lambda: re.search(r"http://\S+", (cloud.folder / "console.out").read_text()))[0]
    options = {"executable_path": shutil.which("chromium"), "args": ["--disable-background-networking"]}
    with sync_playwright() as playwright, playwright.chromium.launch(**options) as browser:
        page = browser.new_page()
        page.goto(f"{address}#/list?kind=vm")
        yield page


def counts(cloud):
    status = cloud.get(0, "status")[1]
    return [status.get(name) for name in ("hosts", "scopes", "settled", "changed_index")]


def pause(cloud, host):
    cloud.signal(host, signal.SIGSTOP)
    until(lambda: state(cloud, "vm", f"on-{host}") == "unknown")


@pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")
def test_a_list_is_read_again_when_one_host_has_returned_and_another_fallen_silent(tmp_path):
    """It happens while the tab is in the background. In the control, the first host stays away."""
    machines = {host: ("hypervisor", guest(f"on-{host}", host, f"10.1.0.{n}")) for n, host in enumerate("abc", 5)}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud, console(cloud) as page:
        with setting_up():
            shown = page.locator("tr", has_text="on-b")
            pause(cloud, "a")
            expect(page.locator("tr", has_text="on-a")).to_contain_text("unreachable", timeout=60_000)
            before = counts(cloud)
            page.evaluate(HIDE, True)
            page.wait_for_timeout(5000)
            pause(cloud, "b")
            if not CONTROL:
                cloud.signal("a", signal.SIGCONT)
                until(lambda: state(cloud, "vm", "on-a") == "live" and counts(cloud) == before)

            with page.expect_response(re.compile("/v1/audit"), timeout=60_000):
                page.evaluate(HIDE, False)
            expect(page.locator("footer")).to_contain_text("up to date", timeout=60_000)
        expect(shown).to_contain_text("unreachable", timeout=45_000)
