"""The processes behind `rollcall server` and `rollcall gateway`."""

import fcntl
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from pathlib import Path

from rollcall.common import logs
from rollcall.common.compiled import kernel_library
from rollcall.common.config import Config, GatewayConfig, ServerConfig, split_address
from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.model.errors import BadInput, Refused
from rollcall.replica.api.board import Board
from rollcall.replica.server.supervisor import Child, lasting_objects, supervise

LOCK_WAIT_S = 3  # The processes of a server that was just killed need a moment to go.


def run_server(config: ServerConfig) -> None:
    logs.setup("server")
    if not 0 <= config.replica < len(config.peers) and config.replica not in Directory(config.credentials).admitted:
        raise BadInput(
            f"replica = {config.replica} is not a place among the {len(config.peers)} peers, and was never added"
        )
    if config.api_processes < 1:
        raise BadInput("a replica needs at least one API process")
    kernel_library()  # Or the store would fail at every restart.
    kernel_library("common/screen")
    children = [
        _child("log", "rollcall.replica.log.process", config),
        _child("store", "rollcall.replica.store.process", config),
    ]
    children.append(_child("front", "rollcall.replica.front.process", config))
    board, certificate = Board(config.api_processes), tls.own_certificate(config.credentials)
    for slot in range(board.processes):
        children.append(_child("api", "rollcall.replica.server.api", config, board, slot, certificate))
    children += _gateways(own_gateway(config))
    if config.listen_enroll:
        children.append(_child("enroll", "rollcall.replica.server.enrolment", config))
    addresses = [config.listen_log, config.listen_store, config.listen_api, config.listen_enroll, config.listen_health]
    with exclusive(config.data):
        _check_start(config, [*addresses, config.listen_agents if config.gateways else ""])
        supervise(children)


def run_gateway(config: GatewayConfig) -> None:
    logs.setup("gateways")
    if config.processes < 1 or not config.stores:
        raise BadInput("a gateway needs at least one process and one store")
    _check_start(config, [config.listen_agents])
    supervise(_gateways(config))


def own_gateway(config: ServerConfig) -> GatewayConfig:
    host, port = split_address(config.listen_store)
    own = {"0.0.0.0": f"127.0.0.1:{port}", "::": f"[::1]:{port}"}.get(host, config.listen_store)
    others = config.peers[config.replica + 1 :] + config.peers[: config.replica]
    return GatewayConfig(
        credentials=config.credentials,
        stores=[own, *(peer.store for peer in others)],
        listen_agents=config.listen_agents,
        processes=config.gateways,
    )


def _gateways(config: GatewayConfig) -> list[Child]:
    return [_child("gateway", "rollcall.gateway.process", config) for _ in range(config.processes)]


def _child(name: str, module: str, config: Config, *more: object) -> Child:
    return Child(name, partial(_import_and_run, module, config, *more))


def _import_and_run(module: str, config: Config, *more: object) -> None:
    with lasting_objects():
        program = import_module(module)
    program.run(config, *more)


@contextmanager
def exclusive(data: Path) -> Iterator[None]:
    """Hold a replica's data folder. Forks share the lock, so it lasts until the last of them has ended."""
    try:
        data.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = (data / "server.lock").open("a")
    except OSError as error:
        raise BadInput(f"cannot use the data folder: {error}") from error
    with lock:
        deadline = time.monotonic() + LOCK_WAIT_S
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise Refused(f"a server is using {data}", code="in-use", next_step="Stop it first.") from None
                time.sleep(0.02)
        yield


def _check_start(config: Config, addresses: list[str]) -> None:
    """Fail once and clearly, on what would make a child fail at every restart."""
    tls.context(config.credentials, server=True)
    for address in filter(None, addresses):
        deadline = time.monotonic() + LOCK_WAIT_S
        while (error := _try_to_listen(address)) and time.monotonic() < deadline:
            time.sleep(0.02)
        if error:
            raise BadInput(f"cannot listen on {address}: {error}")


def _try_to_listen(address: str) -> str:
    host, port = split_address(address)
    try:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind((host, port))
    except OSError as error:
        return error.strerror or str(error)
    return ""
