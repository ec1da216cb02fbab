"""Runs one gateway on an event loop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import structlog

from rollcall.common.config import GatewayConfig, split_address
from rollcall.common.net import succession, tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.revocations import Revocations
from rollcall.gateway.agents import Agents, now
from rollcall.gateway.core.core import TICK_S, GatewayCore
from rollcall.gateway.core.effects import Submit
from rollcall.gateway.stores import Events, Stores
from rollcall.model.errors import BadInput
from rollcall.model.protocol.gateway import Expiring
from rollcall.model.signed import Signed, ended_keys

LOG_EVERY_S = 1.0
EXPIRIES_EVERY_S = 5.0

log = structlog.get_logger()


class Gateway:
    def __init__(self, config: GatewayConfig) -> None:
        if not config.stores:
            raise BadInput("a gateway needs the address of at least one store")
        for address in config.stores:
            split_address(address)
        self._config = config
        self._server_context = tls.context(config.credentials, server=True)
        self._operator = tls.operator_public_key(config.credentials)
        self._revocations = Revocations(config.credentials, self._operator)
        self._directory, self._keeper = Directory(config.credentials), ThreadPoolExecutor(1)
        events = Events(
            connected=lambda: self._input(self.core.store_connected, now()),
            lost=lambda: self._input(self.core.store_lost, now()),
            message=lambda message: self._input(self.core.from_store, message, now()),
            probed=lambda: self._input(self.core.probed, now()),
            knock_answered=lambda address: self._input(self.core.knock_answered, address),
            told=self._learn,
            certified=lambda certified: self._agents.hand_over(certified),
        )
        self._stores = Stores(tls.context(config.credentials, server=False), self._revocations, events)
        self._turn_due = False
        self._logged_at = self._expiries_at = 0.0
        self._stopped = asyncio.Event()
        self._failure: Exception | None = None

    def start(self) -> None:
        """Returns once it listens."""
        self._loop = asyncio.get_running_loop()
        self.core = GatewayCore(self._store_addresses(), self._operator, Random(), now())
        self.core.keys_named = partial(succession.keys_named, succession.root_key(self._config.credentials))
        self.core.uplink.former = self._former_addresses()
        self.core.ended_keys = ended_keys(self._revocations.documents, self._operator)
        try:
            self._agents = Agents(
                self._config.listen_agents, self._server_context, self._documents, self.core, self._input
            )
        except OSError as error:
            raise BadInput(f"cannot listen on {self._config.listen_agents}: {error}") from error
        self._tick()

    def stop(self) -> None:
        self._stopped.set()
        self._timer.cancel()
        self._agents.close()
        self._stores.close()

    async def wait(self) -> None:
        """Until it is stopped. A gateway that hits a bug stops and raises it: its supervisor starts a sound one."""
        await self._stopped.wait()
        if self._failure:
            raise self._failure

    def _store_addresses(self) -> list[str]:
        return self._directory.follow(self._config.stores, "store")

    def _former_addresses(self) -> list[str]:
        return self._directory.former(self._config.stores, "store")

    def _documents(self) -> list[Signed]:
        return self._revocations.documents + self._directory.documents

    def _learn(self, documents: list[Signed]) -> None:
        """A revocation counts before the next message. Work on files goes to a thread, in case their folder hangs."""
        is_new = self._revocations.learn(documents, saver=self._keeper)
        self.core.ended_keys = ended_keys(self._revocations.documents, self._operator)
        self._pass_on(is_new)
        learning = asyncio.wrap_future(self._keeper.submit(self._learn_members, documents))
        learning.add_done_callback(lambda done: self._pass_on(done.result()))

    def _learn_members(self, documents: list[Signed]) -> bool:
        known = self._directory.digest
        self._directory.load()  # A replica's own gateways share its folder, which may hold some under a former key.
        self._directory.learn(documents)
        return self._directory.digest != known

    def _pass_on(self, is_new: bool) -> None:
        if is_new:
            self._input(self.core.uplink.follow, self._store_addresses(), self._former_addresses(), now())
            self._agents.tell_documents()

    def _input(self, step: Callable[..., None], *arguments: object) -> None:
        """Effects wait for the next turn of the loop, so that each socket is written once for all that has arrived."""
        if self._stopped.is_set():
            return
        try:
            step(*arguments)
        except Exception as error:
            self._failure = error
            self.stop()
        if not self._turn_due:
            self._turn_due = True
            self._loop.call_soon(self._turn)

    def _tick(self) -> None:
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self._input(self.core.tick, now())
        if self.core.troubles and now() >= self._logged_at + LOG_EVERY_S:
            self._logged_at = now()
            log.info("agents became unreachable", **self.core.troubles, connected=len(self.core.peers))
            self.core.troubles.clear()
        if self.core.uplink.connected and now() >= self._expiries_at + EXPIRIES_EVERY_S:
            self._expiries_at = now()
            self._stores.perform(Submit(Expiring(self._agents.first_to_expire())))
            if request := self._agents.next_to_renew():
                self._stores.perform(Submit(request))

    def _turn(self) -> None:
        self._input(self._work)
        self._turn_due = False
        if self.core.has_work:
            self._input(lambda: None)

    def _work(self) -> None:
        self.core.work(now())
        while effects := self.core.take_effects():
            for effect in self._agents.perform(effects):
                self._stores.perform(effect)
        self._agents.write()
        self._agents.end_turn()
