"""A repeated start is abandoned. The VM is then stopped, started and stopped, each time with no doubt."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import roll_call, setting_up
from tests.outsider.test_pending_steps_of_plans import ACT, Planning, stopped


@pytest.mark.parametrize("was_repeated", [False, True])
def test_a_later_start_that_is_done_holds_up_no_rival(tmp_path, was_repeated):
    with Planning(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.begin({a: stopped("twin", a), b: stopped("twin", b)})
            if was_repeated:
                (tmp_path / "act.py").write_text("import sys; sys.stdin.read()")
                until(lambda: "step-uncertain" in cloud.plan("start", "twin", "--host", a))
                (tmp_path / "act.py").write_text(ACT)
            until(lambda: '"state": "done"' in cloud.plan("start", "twin", "--host", a))
            roll_call(cloud)
            if was_repeated:
                cloud.cli("abandon", "twin")
            for verb in ("stop", "start", "stop"):
                until(lambda verb=verb: '"state": "done"' in cloud.plan(verb, "twin", "--host", a))
            roll_call(cloud)
            until(lambda: "may yet start" in cloud.plan("start", "twin", "--host", b) or cloud.did("start", b))
        assert cloud.did("start", b)
