"""A call that the loss cuts short. nova's conductors go first, so its hypervisor cannot record how far it came."""

import time
from dataclasses import dataclass

from tests.real.oracle.tenants import NothingToCallOn


@dataclass
class Interrupted:
    call: str = ""
    vm: str = ""
    volume: str = ""


def _boot(tenants):
    return tenants.request_vm(), ""


def _attach(tenants):
    volume = tenants.draw(tenants.detached())
    tenants.make_room(label := tenants.draw(tenants.beside(volume, tenants.vms_in("ACTIVE"))))
    tenants.request_attach(volume, label)
    return label, tenants.volumes[volume]


def _reboot(tenants):
    tenants.request(label := tenants.draw(tenants.vms_in("ACTIVE")), "reboot", {"type": "HARD"})
    return label, ""


def _stop(tenants):
    tenants.request(label := tenants.draw(tenants.vms_in("ACTIVE")), "os-stop", None)
    return label, ""


def _delete(tenants):
    label = tenants.draw(set(tenants.vms_in("ACTIVE")) - {tenants.holders.get(each) for each in tenants.volumes})
    tenants.api.call("DELETE", "compute", f"/servers/{tenants.vms[label]}")
    return label, ""


CALLS = {"boot": _boot, "attach": _attach, "reboot": _reboot, "stop": _stop, "delete": _delete}


def interrupt(tenants):
    """Makes a call, and ends nova's conductors a drawn time later."""
    while True:
        try:
            label, volume = CALLS[call := tenants.draw(CALLS)](tenants)
            break
        except NothingToCallOn:
            print("(not made)", end="")
    time.sleep(tenants.random.uniform(0, 4 if call == "boot" else 1.5))
    cloud = tenants.cloud
    for node, program in cloud.control_plane:
        if program == "nova-conductor":
            node.stop(program)
    state = tenants.listed().get(tenants.vms[label], {})
    print(f"\nThe loss comes in `{call}`: {state.get('status')}, {state.get('OS-EXT-STS:task_state')}")
    return Interrupted(call, tenants.vms[label], volume)
