"""See journal/bugs/upgraded-plan-forgets-cold-start.md. In the control, this version wrote the copy."""

import signal

from tests import live
from tests.outsider.cloud import own_name, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, restore
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401
from tests.outsider.test_upgrade_is_no_cold_start import released, start

SWITCH = own_name("sw")
pytestmark = [slow, latest]
STEPS = 40  # More than are sent at one time.


def test_a_plan_that_was_open_in_a_copy_from_before_the_upgrade_may_have_run_to_its_end(tmp_path, old):  # noqa: F811
    source = None if CONTROL else old
    leftovers = [row("ips", "s", f"10.1.0.{n + 2}", f"gone{n}", SWITCH, "false") for n in range(STEPS)]
    subnet = SUBNET | {"registrar": SWITCH}
    machines = {"a": ("hypervisor", {}), SWITCH: ("switch", {"subnets": [subnet], "ips": leftovers})}
    with released(tmp_path, source, machines, subnet) as cloud:

        def progress():
            return cloud.get(0, "progress", plan=plan)[1]

        def each_folder(change):
            for number in cloud.replicas:
                change(cloud.site / f"replica-{number}/data", tmp_path / f"copy-{number}")

        with setting_up():
            cloud.cli("call", source=source)
            cloud.cli("plan", "leftovers", "--out", "plan.json", source=source)
            signed = cloud.cli("approve", "plan.json", "--yes", "--count", STEPS, source=source)
            plan = signed.partition("Approved plan ")[2].split()[0]
            with cloud.editing(SWITCH):  # The first action waits for this lock.
                cloud.spawn("apply", "apply", "plan.json", source=source)
                until(lambda: progress().get("state") == "running")
                for number in cloud.replicas:
                    cloud.signal(number, signal.SIGSTOP)
                each_folder(live.copy_folder)
                for number in cloud.replicas:
                    cloud.signal(number, signal.SIGCONT)
            cloud.finish("apply")
            assert not cloud.tables(SWITCH)["ips"]
            stop(cloud)
            each_folder(restore)
            start(cloud)
            cloud.advance()
            for host in machines:
                cloud.start_agent(host)
            until(lambda: progress().get("state") == "failed")
        assert f"Steps that may have been carried out: 1-{STEPS}." in progress()["problem"]["evidence"], progress()
