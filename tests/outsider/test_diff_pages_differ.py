"""See journal/bugs/diff-pages-differ.md. With `ROLLCALL_CONTROL=1` one replica gives every page."""

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, setting_up

COUNT, PAGE = 60, 10


def page(cloud, replica, offset):
    answer = until(lambda: cloud.get(replica, "diff", limit=PAGE, offset=offset)[1].get("differences"))
    return [each["id"] for each in answer]


def test_the_pages_of_an_unchanged_diff_hold_each_difference_once(tmp_path):
    names = [f"vm{number}" for number in range(COUNT)]
    twins = {host: {"vms": [row("vms", name, host, "", "p", 1, 1, "running") for name in names]} for host in "ab"}
    machines = {host: ("hypervisor", tables) for host, tables in twins.items()}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            pages = [page(cloud, 0 if CONTROL else n % 3, n * PAGE) for n in range(COUNT // PAGE)]
        assert sorted(name for each in pages for name in each) == sorted(names)
