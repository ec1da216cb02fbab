"""A standby's metrics. They come from the log, so every replica has the same."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily as Gauge

from rollcall.model.views import Status


def collect(status: Status) -> Iterator[Metric]:
    yield Gauge("rollcall_standby", "1 while the store stands by.", status.phase == "standby")
    if status.phase != "standby":
        return
    sample = status.sample
    yield Gauge("rollcall_backup_taken_at", "The backup's date, in Unix time. 0 for none.", status.backup_taken_at)
    yield Gauge("rollcall_forecast_at", "When readiness was last taken, in Unix time.", sample.at if sample else 0)
    if trial := status.trial:
        yield Gauge("rollcall_trial_at", "When OpenStack's repair was last tried, in Unix time.", trial.at)
        yield Gauge("rollcall_trial_verified", "1 if that repair verified.", trial.verified)
    if sample:
        yield Gauge("rollcall_forecast_recovered_ratio", "The share of VMs that would read live.", sample.recovered)
        yield Gauge("rollcall_forecast_blocked_subnets", "Subnets that would give out no address.", sample.blocked)
        yield Gauge("rollcall_forecast_silent_hosts", "Hosts with no agent that reports.", sample.silent)
        yield Gauge("rollcall_drift_aside", "Differences that are set aside.", sample.aside)
        drift = Gauge("rollcall_drift", "Lasting differences between database and machines.", labels=["cause"])
        for cause, count in sample.drift.items():
            drift.add_metric([cause], count)
        yield drift
