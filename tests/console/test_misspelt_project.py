"""See journal/bugs/reports-mislead.md."""

import pytest
from playwright.sync_api import expect

from rollcall.cli.common import connect
from rollcall.model.errors import BadInput
from rollcall.replica.queries.accounts import knowing
from tests.console.test_real_replicas import cluster
from tests.handback.test_customers import VOLUME, cloud, guest

__all__ = ["cluster"]


def test_a_project_that_nothing_names_is_refused_by_real_replicas(visit, proxy_to, cluster):
    page = visit(proxy_to(cluster.site))
    page.goto("#/changes?project=misspelt")
    expect(page.locator("main")).to_contain_text("No known VM or volume belongs to the project misspelt.")
    with pytest.raises(BadInput, match="misspelt"):
        connect(cluster.site.client_config("read")).account("misspelt")


def test_a_project_is_known_by_the_backup_a_report_or_a_provision():
    desk = cloud([guest("old", "a", "former"), VOLUME], [guest("web", "a", "acme")])
    desk.provision("new", project="buyer")
    for project in ("", "former", "bolt", "acme", "buyer"):
        assert knowing(desk.world, project) is desk.world
    with pytest.raises(BadInput):
        knowing(desk.world, "Acme")
