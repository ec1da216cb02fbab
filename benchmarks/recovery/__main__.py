"""Times a whole recovery, from "the database is gone" to the last hypervisor's release, and checks its answers.

    sudo .venv/bin/python -m benchmarks.recovery --hypervisors 4000

MariaDB, OVN's databases, OpenStack 2025.1, three replicas and the agents are real, and run in a lab on this machine.
So do two hypervisors, on which a customer makes servers from the moment that the first has passed. The other
machines are simulated: their daemons only start slowly and report, some of their guests shut down during the watch,
and one in a hundred is dark. ovn-northd and ovn-controller do not run. journal/whole-recovery.md has the figures.

With `--driver ovs` the cloud has neutron's Open vSwitch driver, and a simulated network node in each rack. Only the
time until the repaired databases are in place is played, since the simulated machines have no agents of neutron's.
"""

import argparse
import gc
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from benchmarks.recovery import check, estate
from benchmarks.recovery.checklist import Checklist
from benchmarks.recovery.clock import Clock
from benchmarks.recovery.cloud import PATIENCE_S, RELEASE, LargeCloud
from benchmarks.recovery.fleet import Fleet
from benchmarks.recovery.forks import cores
from tests.real.lab.nodes import lab_folder, wait_for

REAL = Path(__file__).parents[2] / "tests/real"


def recover(options, folder):
    """Whether every answer was right."""
    began = time.monotonic()
    then, now = estate.generate(options.hypervisors, options.seed, options.addresses, options.dark, options.driver)
    gc.freeze()
    cloud = LargeCloud(folder, options.api_workers)
    fleet = Fleet(now, lab_folder(), cloud.database.socket)
    cloud.lose(then, now)
    fleet.wait()
    ports = now.ports
    print(
        f"{len(now.hypervisors):,} hypervisors, {len(now.vms):,} VMs, {len(ports):,} ports and "
        f"{sum(len(port.ips) for port in ports):,} addresses, from seed {options.seed}. The dump has "
        f"{cloud.dump.stat().st_size >> 20:,} MiB in gzip. Making them took {time.monotonic() - began:.0f} s on "
        f"{cores()} cores, and the machine's load is {os.getloadavg()[0]:.0f}."
    )
    clock = Clock(fleet)
    checklist = Checklist(cloud, now, fleet, clock, folder, options.watch)
    if is_early := not (options.late_neutron or options.no_openstack or options.no_repair):
        cloud.start_neutron_early()
    if options.standby:
        checklist.install()
        checklist.stand_by()
        wait_for("the spare neutron", lambda: not is_early or cloud.gate_has_said("and waits"), PATIENCE_S)
        clock.print_total("before the loss")
        clock.restart()
    if now.has_ovn:
        checklist.begin_the_copy()
    if not options.standby:
        checklist.install()
    checklist.rebuild()
    if options.no_repair:
        checklist.recover.interrupt()
        if options.save:
            checklist.save_inputs(options.save)
        return True
    checklist.repair()
    clock.print_total("up to here")
    if options.no_openstack:
        checklist.recover.interrupt()
        wrong = [*check.wrong_answers(cloud.database, then, now), *check.wrongly_named(folder / "repair", then, now)]
        return _judge("The repaired databases", wrong)
    checklist.reopen()
    clock.print_total("the whole recovery")
    print("".join(f"  {line}\n" for line in cloud.gates_words()), end="")
    print(f"By then neutron had set the status of {cloud.ports_swept():,} ports anew, of {len(ports):,}.")
    cloud.stop_neutron()
    wrong = [*check.wrong_with_the_new_vm(cloud.database, now), *check.wrong_answers(cloud.database, then, now)]
    return _judge("The databases in use", wrong)


def _judge(what, wrong):
    lines = [f"WRONG: {line}" for line in wrong]
    print("\n".join(lines) or f"{what} agree with the estate.", flush=True)
    return not lines


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hypervisors", type=int, default=40, help="Larkspur has 4,000")
    parser.add_argument("--driver", choices=("ovn", "ovs"), default="ovn", help="ovs ends once the repair is applied")
    parser.add_argument("--dark", type=int, help="hypervisors that are cut off; by default one in a hundred")
    parser.add_argument("--watch", type=int, metavar="SECONDS", help="of each batch; by default the hand-back's own")
    parser.add_argument("--addresses", type=float, default=20 / 3, help="of a port, on average; Larkspur's by default")
    parser.add_argument("--api-workers", type=int, default=8, help="neutron's. Each takes 8 GB at Larkspur's size")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 1_000_000)
    parser.add_argument(
        "--standby", action="store_true", help="have the store, the agents and the gate run before the loss"
    )
    parser.add_argument("--late-neutron", action="store_true", help="start neutron after the repair, with no gate")
    parser.add_argument("--no-openstack", action="store_true", help="end once the repair is applied")
    parser.add_argument("--no-repair", action="store_true", help="end before the repair is written")
    parser.add_argument("--save", type=Path, metavar="FOLDER", help="with --no-repair, copy its inputs there")
    parser.add_argument("--keep", action="store_true", help="leave the lab running at the end, until interrupted")
    options = parser.parse_args()
    if not 1 <= options.hypervisors <= 15_000:
        parser.error("--hypervisors must be from 1 to 15,000")
    options.no_openstack |= options.driver == "ovs"
    options.dark = options.hypervisors // 100 if options.dark is None else options.dark
    if not 0 <= options.dark < options.hypervisors:
        parser.error("--dark must be less than --hypervisors")
    if "ROLLCALL_LAB" not in os.environ:
        subprocess.run([REAL / "install.sh", RELEASE], check=True)
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
        with tempfile.TemporaryDirectory(prefix="recovery-") as folder:
            env = os.environ | {"ROLLCALL_LAB_CLOUD": f"{RELEASE}-{options.driver}", "RECOVERY_FOLDER": folder}
            return subprocess.call([REAL / "lab/enter.sh", sys.executable, "-m", __package__, *sys.argv[1:]], env=env)
    try:
        return 0 if recover(options, Path(os.environ["RECOVERY_FOLDER"])) else 1
    except Exception:
        traceback.print_exc()
        return 1
    finally:
        if options.keep:
            print(f"The lab runs on. The operator's files are in {os.environ['RECOVERY_FOLDER']}.", flush=True)
            signal.pause()


if __name__ == "__main__":
    sys.exit(main())
