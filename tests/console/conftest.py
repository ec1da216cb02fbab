import shutil
from contextlib import AsyncExitStack, ExitStack

import pytest
from playwright.sync_api import expect, sync_playwright

from rollcall.cli import proxy
from rollcall.common import config
from tests.api.scripted import replicas

__all__ = ["replicas"]

QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
expect.set_options(timeout=60_000)


@pytest.fixture
def proxy_to(replicas):
    """Gives the address of a proxy that holds a site's operator certificate, the most that it could lend."""
    stack = AsyncExitStack()

    def start(site):
        operator = config.load(site.client_config("operate"), config.ClientConfig)
        return replicas.run(stack.enter_async_context(proxy.serving(operator)))

    yield start
    replicas.run(stack.aclose())


@pytest.fixture
def console(proxy_to, replicas):
    return proxy_to(replicas.site)


@pytest.fixture(scope="module")
def launch_options():
    if not (path := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    return {"executable_path": path, "args": QUIET}


@pytest.fixture(scope="module")
def chromium(launch_options):
    with sync_playwright() as playwright:
        yield playwright.chromium


@pytest.fixture(scope="module")
def browser(chromium, launch_options):
    with chromium.launch(**launch_options) as launched:
        yield launched


@pytest.fixture
def visit(browser, proxy_to):
    """Gives a tab for a console. A script's error, or a request to anywhere else, fails the test."""
    faults = []

    def open_tab(address):
        page, ours = tabs.enter_context(browser.new_context(base_url=address)).new_page(), address[: -len("/console/")]
        page.set_default_timeout(60_000)
        page.on("pageerror", lambda error: faults.append(str(error)))
        page.on("console", lambda said: "Failed to load" in said.text or faults.append(said.text))
        page.on("request", lambda request: request.url.startswith(ours) or faults.append(request.url))
        return page

    with ExitStack() as tabs:
        yield open_tab
    assert not faults
