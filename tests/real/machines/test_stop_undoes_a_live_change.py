"""`plan stop` and its way back, for a guest whose running definition alone was changed."""

import contextlib
import re

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_stop_doubles_an_edited_device import ACCESS
from tests.real.machines.test_stop_loses_hot_plugged_devices import DISK, STORAGE

OLD, NEW = "10.1.0.11", "10.1.0.12"


def rival_during_a_stop(site, vm, **terms):
    plain.wait_until_complete(site)
    with contextlib.suppress(CommandFailed):  # To refuse this is right as well.
        site.carry_out("plan", "stop", vm)
    for _ in range(2):  # What the first call shows to have left needs another.
        plain.wait_until_complete(site)
    outcome = plain.provision(site, **terms).outcome
    with contextlib.suppress(CommandFailed):
        site.carry_out("plan", "start", vm)
    return outcome


@pytest.mark.parametrize("how", ["--persistent", "--live"])
def test_a_renumbered_card_keeps_its_address(hv1, how):
    plain.wire(hv1)
    vm = plain.boot(hv1, 1, plain.card(1, OLD))
    card = re.search("<interface.*</interface>", virsh(hv1, "dumpxml", vm), re.DOTALL)[0]
    virsh(hv1, "update-device", vm, "/dev/stdin", how, input=card.replace(OLD, NEW))
    with plain.sealed(hv1, {}) as site:
        rival = rival_during_a_stop(site, vm, ip=NEW)
    assert (rival, NEW in virsh(hv1, "dumpxml", vm)) == ("refused", True)


@pytest.mark.parametrize("how", ["--persistent", "--live"])
def test_a_volume_that_is_plugged_in_after_a_slow_detach_is_kept(hv1, bare, how):
    plain.wire(hv1)
    hv1.run("truncate", "--size=1M", "/run/volume-data")
    vm = plain.boot(hv1, 1, DISK)
    with plain.sealed(hv1, {}, others={bare: STORAGE}, volumes=ACCESS) as site:
        with setting_up():
            with pytest.raises(CommandFailed, match="uncertain"):
                site.carry_out("plan", "detach", vm, "--volume", "data")
            virsh(hv1, "reset", vm)  # The guest has no system that could agree.
            wait_for("the disk to leave", lambda: "volume-data" not in virsh(hv1, "domblklist", vm))
            plain.wait_until_complete(site)
            virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=DISK)
        rival = rival_during_a_stop(site, vm, volume="data")
    assert (rival, "volume-data" in virsh(hv1, "domblklist", vm)) == ("refused", True)
