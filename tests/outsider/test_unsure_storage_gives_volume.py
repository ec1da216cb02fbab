"""A storage node says that it may not see all who use its volumes, and one that a silent host has is given out."""

from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, provision, rebuilt, setting_up, state


def test_a_volume_is_not_free_on_the_word_of_a_node_that_is_unsure_of_attachments(tmp_path):
    subnet = SUBNET | {"registrar": "sw"}
    storage = {"hosts": [{"unsure": "volumes attachments", "unsure_why": "it cannot list its clients"}]}
    if CONTROL:  # It sees the client.
        storage = {"exports": [{"volume": "v", "client": "dark"}]}
    machines = {
        "hv": ("hypervisor", {}),
        "dark": ("hypervisor", guest("db", "dark", "10.1.0.5", volume="v")),
        "sw": ("switch", {"subnets": [subnet]}),
        "st": ("storage", storage | {"volumes": [VOLUME]}),
    }
    with rebuilt(tmp_path, machines, {"subnets": [subnet]}, dark=["dark"]) as cloud:
        with setting_up():
            assert state(cloud, "attachment", "db", "v") == "unknown"
        assert provision(cloud, volume="v", ip="10.1.0.9")["outcome"] == "refused"
