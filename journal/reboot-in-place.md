# A reboot that strands nothing

## Problem

Beside any silent hypervisor `plan stop` worked, but the `start` after it was refused, since a copy might run there. So an operator who restarted a hung VM left it off.

## Options

| Option | Verdict |
| --- | --- |
| Allow a start soon after this host's own stop | In between the volume is closed and the addresses are idle, so a copy elsewhere may begin to use them |
| Ask the guest to reboot | A guest that obeys can be rebooted by its owner. One that hangs ignores it, and libvirt then turns its next shutdown into a reboot |
| **Reset it** | Chosen. QEMU stays, with its disks and cards, so nothing comes into use and no other host need answer |

A domain whose `on_reboot` is not `restart` is refused, since QEMU may end at a reset. No row shows a reboot, so it is done only on the actuator's word, and uncertain if that broke off.
It leaves no pending step: it cannot start a VM, so no rival has to wait for it. A script must ask for the action, and keep to that.

Closing a host to new VMs needed nothing new. A roster's `disabled` column does it, and the manual now says how.
