"""Each phase's wall time, what the machine did meanwhile, and when the hosts finished it.

CPU time is that of every process in the lab, by what it belongs to. The other columns are the whole machine's.
"""

import contextlib
import os
import re
import time
from collections import Counter

import psutil

# By a process's command line, or else its parent's. What the benchmark itself starts is the operator's commands.
PARTS = {
    "store": r"rollcall server",
    "ovn agent": r"hosts/ovn/agent\.toml",
    "ovsdb": r"^ovsdb-server .*ovn[ns]b",
    "mariadb": r"^mariadbd .*mariadb\.sock",
    "neutron": r"neutron-|uwsgi-9696",
    "nova": r"nova-|uwsgi-877[48]",
    "other": r"^unshare|^nsenter|cinder|uwsgi|keystone|glance|rabbitmq|beam",
}
COLUMNS = ("commands", "fleet", *PARTS, "idle", "on disk", "disk MB", "sent MB")


class Clock:
    def __init__(self, fleet):
        self._fleet = {process.pid for process in fleet.processes}
        self.restart()

    def restart(self):
        self._wall_s, self._cpu_s = 0, Counter()
        print(f"\n{'Seconds':<24}{'wall':>8}  CPU:" + "".join(f"{name:>10}" for name in COLUMNS), flush=True)

    @contextlib.contextmanager
    def phase(self, name):
        before, began = self._used(), time.monotonic()
        try:
            yield
        finally:
            wall_s, cpu_s = time.monotonic() - began, self._used() - before
            self._wall_s += wall_s
            self._cpu_s += cpu_s
            _print(name, wall_s, cpu_s)

    def print_total(self, name):
        _print(name, self._wall_s, self._cpu_s)

    def _used(self):
        """A process that has ended counts for the one that waited for it."""
        processes = {each.pid: each.info for each in psutil.process_iter(["ppid", "cmdline", "cpu_times"])}

        def part(pid):
            if pid == os.getpid() or pid not in processes:
                return "commands" if pid in processes else "other"
            if pid in self._fleet:
                return "fleet"
            line = " ".join(processes[pid]["cmdline"] or ())
            return next((name for name, sign in PARTS.items() if re.search(sign, line)), "") or part(
                processes[pid]["ppid"]
            )

        cores, disk = psutil.cpu_times(), psutil.disk_io_counters()
        used = Counter({"idle": cores.idle, "on disk": cores.iowait})
        used["disk MB"] = (disk.read_bytes + disk.write_bytes) / 1e6
        used["sent MB"] = psutil.net_io_counters().bytes_sent / 1e6
        for pid, about in processes.items():
            used[part(pid)] += sum((about["cpu_times"] or ())[:4])
        return used


class Finishes:
    """When each host was first seen to have finished a step."""

    def __init__(self):
        self._began, self._after_s = time.monotonic(), {}

    def note(self, hosts):
        self._after_s = dict.fromkeys(hosts, time.monotonic() - self._began) | self._after_s

    def print(self, step):
        if ordered := sorted(self._after_s, key=self._after_s.get):
            half, most, last = (self._after_s[ordered[(len(ordered) - 1) * share // 100]] for share in (50, 90, 100))
            print(
                f"  {len(ordered):,} hosts {step}: half after {half:.1f} s, 90% after {most:.1f}, "
                f"and the last, {ordered[-1]}, after {last:.1f}.",
                flush=True,
            )


def _print(name, wall_s, cpu_s):
    print(f"{name:<24}{wall_s:8.1f}      " + "".join(f"{cpu_s[part]:10.1f}" for part in COLUMNS), flush=True)
