"""The locks that the manual foresees, each only for a VM of which its reason is true."""

import re

_DORMANT = r"port \S+ would admit what security group \S+ does in the dump, which no running port confirms"
_PROPERTY = r"(image_)?hw_(qemu_guest_agent|watchdog_action|input_bus|video_model)(=\w+)?"
_OF_A_REBUILD = (
    rf"not restored: (whether its new image has {_PROPERTY}(, )?)+",
    rf"not restored: its domain and record differ in ({_PROPERTY}(, )?)+",
    rf"if it was rebuilt and not unshelved, remove its ({_PROPERTY}(, )?)+ before a hard reboot",
)

_PARTS = {
    "qemu_guest_agent": '<channel |<controller type="virtio-serial"',
    "devices/channel": '<channel |<controller type="virtio-serial"',
    "watchdog": '<watchdog |<controller [^>]*only-for="watchdog"',
    "input_bus": '<input |<controller type="usb"',
    "video_model": "<video>",
}


def warns_of(report, vm, part):
    """Whether the VM's lock names this part of its domain. Each such device may take a root port."""
    line = " ".join(report.locks().get(vm, ()))
    return any(word in line and re.match(rf"{its}|\d+ root ports in use", part) for word, its in _PARTS.items())


def unfounded(report, lost, *, is_terse):
    """`is_terse` is for releases up to 2025.1, whose domains do not say which property or extra spec gave a device."""
    found = []
    for vm, reasons in report.locks().items():
        if vm == lost.interrupted.vm:
            continue
        allowed = [_DORMANT] * all(vm not in running for running in lost.guests.values())
        if is_terse and vm in lost.rebuilt:
            allowed += _OF_A_REBUILD
        parts = " ".join(lost.domains.get(vm, ()))
        if is_terse and (devices := "|".join(re.findall(r"<(channel|watchdog) ", parts))):
            allowed.append(rf"not restored: (devices/({devices})(, )?)+")
        found += [f"{vm}: {why}" for why in reasons if not any(re.fullmatch(it, why) for it in allowed)]
    return found
