"""How many processes a drill can afford on this machine, and which agents share one."""

import math
import resource
from collections.abc import Iterable, Sequence
from pathlib import Path

import psutil

from rollcall.common.room import free_bytes, in_cgroup, read_number
from rollcall.drill.events import AgentFault
from rollcall.drill.waiting import DrillFailed
from rollcall.drill.workers import cores

_PROCESS_BYTES = 10 << 20  # A forked agent with TLS and a thousand rows, with a margin.
# Bytes of memory for each byte of live/, as measured on Larkspur: in the agents and the conductor, and in a replica.
_SITE_FACTOR, _REPLICA_FACTOR = 16, 3
_MOST_SAVERS = 2
_PROCESSES_PER_CORE = 200  # Each wakes for its heartbeat, and that must leave most of a core free.
# Beyond this many agents a core, heartbeats take half of it. A few processes then wake less often, and queue fewer
# fsyncs ahead of the replicas'.
_CROWD_PER_CORE, _PROCESSES_PER_CROWDED_CORE = 1000, 8
_PROCESS_FAULTS = ("kill_agent", "start_agent", "pause_agent", "resume_agent")


def agents_per_process(agents: int, live_bytes: int, replicas: int) -> int:
    """One, if the cores, the limit on processes and threads, and half of the memory that the rows leave all allow."""
    spare = free_bytes() - live_bytes * (_SITE_FACTOR + replicas * _REPLICA_FACTOR)
    affordable = max(spare // 2 // _PROCESS_BYTES, cores())  # Fewer would save next to nothing, and leave cores idle.
    per_core = _PROCESSES_PER_CROWDED_CORE if agents > cores() * _CROWD_PER_CORE else _PROCESSES_PER_CORE
    most = min(affordable, cores() * per_core, _free_processes() // 4)
    return max(1, math.ceil(agents / max(most, 1)))


def savers(agents: int) -> int:
    """The threads that a process with this many agents has besides its own. Simulated machines need none."""
    return min(agents, _MOST_SAVERS)


def require_threads(agents: int, per_process: int) -> None:
    needed, free = math.ceil(agents / per_process) * (1 + savers(per_process)), _free_processes()
    if needed > free:
        raise DrillFailed(
            f"{agents:,} agents need {needed:,} processes and threads, and this machine has room for {free:,}",
            next_step="Put more agents in a process, or spread them over more machines with `rollcall fleet`. "
            "The limit is the least of kernel.pid_max, `ulimit -u` and a container's pids.max.",
        )


def gateways_per_replica(agents: int, replicas: int) -> int:
    """About one for every 300 agents, while they leave cores for the logs, the stores and the agents."""
    return max(1, min(math.ceil(agents / replicas / 300), cores() // (2 * replicas)))


def niceness(processes: int) -> int:
    """Low enough that the agents together cannot crowd out the store."""
    return 19 if processes > 16 * cores() else 10


def parents(processes: int) -> int:
    """One parent forks only a few hundred processes a second."""
    return max(1, min(processes // 256, cores() // 4))


def share_processes(hosts: Sequence[str], faults: Iterable[AgentFault], per_process: int) -> list[list[int]]:
    """Agents share a process only if the same events kill, start and pause them, so each of those is a real signal."""
    fate: dict[str, list[int]] = {host: [] for host in hosts}
    for number, fault in enumerate(faults):
        if fault.fault in _PROCESS_FAULTS:
            for host in fault.hosts:
                fate[host].append(number)
    alike: dict[tuple[int, ...], list[int]] = {}
    for agent, host in enumerate(hosts):
        alike.setdefault(tuple(fate[host]), []).append(agent)
    # Dealt like cards, so that the large switches and storage nodes, which are listed together, are spread out.
    counts = [(agents, math.ceil(len(agents) / per_process)) for agents in alike.values()]
    return [agents[first::count] for agents, count in counts for first in range(count)]


def _free_processes() -> int:
    limit, _ = resource.getrlimit(resource.RLIMIT_NPROC)
    limits = [read_number(Path("/proc/sys/kernel/pid_max")), in_cgroup("pids")]
    return min(*limits, limit if limit != resource.RLIM_INFINITY else limits[0]) - len(psutil.pids())
