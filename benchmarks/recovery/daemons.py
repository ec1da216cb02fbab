"""The simulated machines' nova-compute and cinder-volume. They can be held, start as slowly as real ones, and report.

A heartbeat is all the evidence that the hand-back asks of either, and comes when a real one's was measured to.
They do nothing else, so they put no load on the conductor and would harm no guest.
"""

import subprocess
import time

from rollcall.agent.machines.legacy import Survey

START_S = 70  # A real nova-compute with 30 VMs, from its start to its first heartbeat, on a busy machine.
REPORT_EVERY_S = 10  # OpenStack's default.
_DATABASES = {"nova-compute": "nova", "cinder-volume": "cinder"}


class Daemon:
    """Stands in for the agent's `Legacy`."""

    def __init__(self, name, service_host, *silent):
        """The `silent` ones are held and released with it, and never report."""
        self.name, self.service_host, self._is_held = name, service_host, False
        self._all = sorted([name, *silent])
        self.restarted_at, self.reported_at = None, 0.0

    def survey(self):
        return Survey([], self._all, []) if self._is_held else Survey(self._all, [], [])

    def foreseen_fault(self):
        return ""

    def calls(self):
        return []

    def hold(self):
        self._is_held, self.restarted_at = True, None

    def restart(self):
        self._is_held, self.restarted_at = False, time.monotonic()

    unhold = restart

    def has_run_for(self, seconds):
        return self.restarted_at is not None and time.monotonic() >= self.restarted_at + seconds

    def takes_turn(self, now):
        """Returns whether a heartbeat is due, and takes it for sent."""
        has_started = self.restarted_at is not None and now >= self.restarted_at + START_S
        if is_due := has_started and now >= self.reported_at + REPORT_EVERY_S:
            self.reported_at = now
        return is_due


def report(daemons, socket):
    """Writes the heartbeats of those that are up, for good."""
    while True:
        now = time.monotonic()
        for name, database in _DATABASES.items():
            if hosts := [f"'{each.service_host}'" for each in daemons if each.name == name and each.takes_turn(now)]:
                beat = "report_count = report_count + 1, updated_at = UTC_TIMESTAMP()"
                script = f"UPDATE services SET {beat} WHERE host IN ({', '.join(hosts)})"
                subprocess.run(["mariadb", "--no-defaults", f"--socket={socket}", database], input=script, text=True)
        time.sleep(1)
