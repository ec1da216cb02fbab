"""Health checks and Prometheus metrics."""

import asyncio
import contextlib
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterator
from itertools import accumulate

from aiohttp import web
from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily

from rollcall.model.errors import Unavailable
from rollcall.model.service import Service
from rollcall.model.views import MachineView, Status
from rollcall.replica.api import standby_metrics
from rollcall.replica.api.board import Board
from rollcall.replica.api.http import answer
from rollcall.replica.api.routes import ROUTES
from rollcall.replica.api.standing import Standing

_BUCKETS_S = (0.001, 0.005, 0.02, 0.1, 0.25, 1, 3, 15)
_BUCKETS = (*(str(float(bound)) for bound in _BUCKETS_S), "+Inf")
_STATUS_TIMEOUT_S = 3
_GAUGES = {
    "stale": "1 if no quorum confirmed the store's figures.",
    "settled": "1 once the rebuild is settled.",
    "index": "The log position applied.",
    "generation": "The current generation.",
    "generation_signed_at": "When the operator last signed the generation, in Unix time.",
    "conflicts": "Resources in conflict.",
    "moving": "VMs between hosts.",
    "provisioning": "Provisioning requests under way.",
    "gateways": "Gateways that hold a lease.",
    "awaiting_renewal": "Hosts that take no commands until the epoch is renewed.",
}
_LABELLED = {
    "hosts": ("status", "Hosts by status, and those expected and fenced."),
    "rows": ("table", "Current claims."),
    "scopes": ("state", "Scopes by state."),
}


class Monitoring:
    _looked: MachineView  # For the scrape under way.

    def __init__(
        self, service: Service, standing: Standing, board: Board, machine: Callable[[], Awaitable[MachineView]]
    ) -> None:
        self._service, self._standing, self._board, self._machine = service, standing, board, machine
        self._status: Status | None = None
        self._registry = CollectorRegistry()
        ProcessCollector(pid=lambda: standing.pid, registry=self._registry)
        self._registry.register(self)

    def answered(self, route: str, seconds: float) -> None:
        self._board.add(("took", route, _BUCKETS[bisect_left(_BUCKETS_S, seconds)]))
        self._board.add(("seconds", route), seconds)

    def failed(self, route: str, code: str) -> None:
        self._board.add(("failed", route, code))

    def turned_away(self) -> None:
        self._board.add(("turned away",))

    def expiring(self, client: str) -> None:
        self._board.add(("expiring", client[:100]))

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/healthz", self._healthy), web.get("/readyz", self._ready), web.get("/metrics", self._metrics)]

    async def _healthy(self, _: web.Request) -> web.Response:
        status = 200 if await self._standing.store_answers() else 503
        return answer(self._standing.replica(), status)

    async def _ready(self, _: web.Request) -> web.Response:
        await self._standing.store_answers()
        replica = self._standing.replica()
        return answer(replica, 200 if replica.serving else 503)

    async def _metrics(self, _: web.Request) -> web.Response:
        status = None
        with contextlib.suppress(Unavailable, TimeoutError):
            status = await asyncio.wait_for(self._service.status(), _STATUS_TIMEOUT_S)
        self._looked, self._status = await self._machine(), status
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=generate_latest(self._registry), headers=headers)

    def _requests(self) -> Iterator[Metric]:
        totals = self._board.totals()
        seconds = HistogramMetricFamily("rollcall_api_request_seconds", "Time to answer.", labels=["route"])
        for route in ROUTES:
            counts = accumulate(totals["took", route.path, bucket] for bucket in _BUCKETS)
            seconds.add_metric([route.path], list(zip(_BUCKETS, counts, strict=True)), totals["seconds", route.path])
        yield seconds
        failures = CounterMetricFamily(
            "rollcall_api_failures", "Requests that failed or were shed.", labels=["route", "code"]
        )
        expiring = CounterMetricFamily(
            "rollcall_api_expiring_requests", "Requests whose certificate ends within 30 days.", labels=["client"]
        )
        families = {"failed": failures, "expiring": expiring}
        for (what, *labels), count in totals.items():
            if what in families:
                families[what].add_metric(labels, count)
        yield from families.values()
        yield CounterMetricFamily(
            "rollcall_api_turned_away", "Callers refused for their identity.", totals["turned away",]
        )

    def collect(self) -> Iterator[Metric]:
        yield from self._requests()
        replica = self._standing.replica()
        yield GaugeMetricFamily(
            "rollcall_serving", "1 if this replica has rejoined and knows a leader.", replica.serving
        )
        yield GaugeMetricFamily("rollcall_leader", "1 if this replica leads.", replica.role == "leader")
        yield GaugeMetricFamily("rollcall_term", "The log's term.", replica.term)
        yield GaugeMetricFamily("rollcall_longest_step_seconds", "Of the store's thread.", replica.longest_step_s)
        yield CounterMetricFamily("rollcall_long_steps", "Steps of the store's thread over 50 ms.", replica.long_steps)
        machine = self._looked
        yield GaugeMetricFamily("rollcall_disk_free_bytes", "Room for the data folder.", machine.disk_free_bytes)
        yield GaugeMetricFamily("rollcall_certificate_expires_at", "In Unix time.", machine.certificate_expires_at)
        first = GaugeMetricFamily(
            "rollcall_first_expiry",
            "Unix time at which a role's first certificate ends.",
            labels=["role", "name"],
        )
        first.add_metric(["authority", ""], machine.authority_expires_at)
        first.add_metric(["replica", str(machine.replica)], machine.certificate_expires_at)
        for each in replica.expiring:
            first.add_metric([each.role, each.name], each.at)
        yield first
        if (status := self._status) is None:
            return
        yield GaugeMetricFamily("rollcall_notices", "Things that need the operator.", len(status.notices))
        yield from standby_metrics.collect(status)
        for name, meaning in _GAUGES.items():
            yield GaugeMetricFamily(f"rollcall_{name}", meaning, getattr(status, name))
        for name, (label, meaning) in _LABELLED.items():
            family = GaugeMetricFamily(f"rollcall_{name}", meaning, labels=[label])
            for value, count in getattr(status, name).items():
                family.add_metric([value], count)
            yield family
