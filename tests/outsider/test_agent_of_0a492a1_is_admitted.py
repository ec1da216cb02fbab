"""See journal/bugs/agent-of-0a492a1-is-admitted.md."""

from tests.outsider import released
from tests.outsider.cloud import until


def test_an_agent_that_keeps_no_pending_steps_is_refused(tmp_path, tmp_path_factory):
    with released.Installed(tmp_path, None) as cloud:

        def is_refused():
            return any("Install one version of Rollcall" in cloud.log(number) for number in cloud.replicas)

        cloud.start(*cloud.replicas)
        cloud.installed = released.build(tmp_path_factory.mktemp("build"))
        cloud.add_agents({f"a{cloud.port}": ("hypervisor", {})})
        cloud.installed = None
        until(lambda: is_refused() or cloud.hosts_are("connected"))
        assert is_refused()
