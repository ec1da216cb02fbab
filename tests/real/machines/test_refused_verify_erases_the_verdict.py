"""See journal/bugs/refused-verify-erases-the-verdict.md."""

import pytest

from tests.openstack import samples
from tests.outsider.small_cloud import setting_up
from tests.real.machines import sampled


@pytest.mark.parametrize("again", [True, False])
def test_a_refusal_changes_nothing(tmp_path, again):
    with sampled.rebuilt(tmp_path) as cloud:
        with setting_up():
            cloud.cli(*sampled.REPAIR)
            before = sorted(path.name for path in (tmp_path / "repair").iterdir())
            cloud.cli("handback", "--repair", "repair", "--watch", 1)
            if again:
                cloud.cli("verify", "repair", "--dump", samples.DUMP, codes=(3,))
        assert sorted(path.name for path in (tmp_path / "repair").iterdir()) == before
