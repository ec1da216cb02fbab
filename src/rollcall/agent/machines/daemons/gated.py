"""The processes that `rollcall neutron-gate` has started. While it is shut, they can act on nothing."""

import re
from pathlib import Path

from rollcall.agent.machines import processes
from rollcall.agent.machines.processes import Process
from rollcall.model.machine import SHUT_GATE


def left_out_of(everyone: list[Process]) -> list[Process]:
    """Returns all but those that are below a shut gate, and that the kernel shows to have its filter."""
    named = (each.pid for each in everyone if "neutron-gate" in each.arguments)
    gates = {pid: _filters(pid) for pid in named if processes.text_of(Path(f"/proc/{pid}/comm")).strip() == SHUT_GATE}
    if not gates:
        return everyone

    def is_gated(pid: int) -> bool:
        own = _filters(pid)
        return own > 0 and any(own > gates[above] for above in processes.ancestors(pid) if above in gates)

    return [each for each in everyone if not is_gated(each.pid)]


def _filters(pid: int) -> int:
    """Returns how many seccomp filters its first thread has."""
    found = re.search(r"^Seccomp_filters:\s+(\d+)", processes.text_of(Path(f"/proc/{pid}/status")), re.MULTILINE)
    return int(found[1]) if found else 0
