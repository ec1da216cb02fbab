"""See journal/bugs/provision-after-the-repair.md."""

import pytest

from rollcall.database.mysql.scratch import scratch_server
from tests.outsider.small_cloud import provision, setting_up
from tests.real.machines import sampled

SUBNET = "c035e3dc-9772-467a-8db7-6912a628dc8f-v4"


def is_free_for_neutron(server, ip):
    query = (
        f"SELECT COUNT(*) FROM neutron.ipamallocationpools WHERE INET_ATON('{ip}') BETWEEN INET_ATON(first_ip) "
        f"AND INET_ATON(last_ip) AND '{ip}' NOT IN (SELECT ip_address FROM neutron.ipamallocations)"
    )
    return server.execute([query], "a query").split()[-1] != "0"


@pytest.mark.parametrize("late", [True, False])
def test_the_cloud_is_not_handed_back_with_a_running_vms_address_free(tmp_path, late):
    """Steps 6 to 8 of the checklist. In the control, the VM is made before step 6."""
    with sampled.rebuilt(tmp_path) as cloud, scratch_server() as server:
        with setting_up():
            if late:
                cloud.cli(*sampled.REPAIR)
            made = provision(cloud, subnet=SUBNET)
            if not late:
                assert made["outcome"] == "created", made
                cloud.cli(*sampled.REPAIR)
            login = sampled.restore(cloud, server, tmp_path)
            server.execute([(tmp_path / "repair/verified.sql").read_text()], "the repair")
            said = cloud.cli(*sampled.HAND_BACK, login, codes=(0, 1, 3) if late else (0,))
            is_handed_back = not cloud.read(0, "status")["generation"]
        is_free = made["outcome"] == "created" and is_free_for_neutron(server, made["ip"])
        assert not (is_handed_back and is_free), (made, said)
