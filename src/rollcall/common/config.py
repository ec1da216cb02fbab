"""Configuration files (TOML). `rollcall init` and `rollcall enroll` write them. Paths are relative to the file."""

import re
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import tomli_w

from rollcall.common import disk
from rollcall.model.errors import BadInput


class Section(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    pass


class Config(Section, kw_only=True):
    format: Literal[1] = 1
    # A folder with ca.pem, cert.pem, key.pem and operator.pub (the public half of the operator's signing key).
    credentials: Path = Path("credentials")


class Peer(Section, kw_only=True):
    """How this machine reaches one replica. Addresses are HOST:PORT."""

    log: str
    store: str


class ServerConfig(Config, kw_only=True):
    replica: int  # This one's place in `peers`.
    peers: list[Peer]
    data: Path = Path("data")  # The log keeps data/log and listens on data/log.sock; the store uses data/scratch.
    listen_log: str
    listen_store: str  # For gateways.
    listen_api: str
    listen_agents: str  # Shared by this machine's gateway processes.
    listen_enroll: str = ""
    listen_health: str = ""  # Plain HTTP: /healthz, /readyz and /metrics only.
    gateways: int = 2
    api_processes: int = 2  # They share `listen_api` and `listen_health`.


class GatewayConfig(Config, kw_only=True):
    stores: list[str]  # In order of preference.
    listen_agents: str
    processes: int = 2


class AgentConfig(Config, kw_only=True):
    host: str
    gateways: list[str]
    state: Path = Path("state")
    machine: dict[str, Any] = {}  # Read by `rollcall.agent.machines.open_machine`.


class ClientConfig(Config, kw_only=True):
    servers: list[str]  # API addresses.
    operator_key: Path | None = None  # Signs generations and approvals. It never leaves this machine.


C = TypeVar("C", bound=Config)


def load(path: Path, kind: type[C]) -> C:
    try:
        config = msgspec.toml.decode(path.read_text("utf-8-sig"), type=kind, dec_hook=lambda _, value: Path(value))
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise BadInput(f"cannot use {path}: {error}") from error
    for name, value in msgspec.structs.asdict(config).items():
        if isinstance(value, Path):
            setattr(config, name, path.absolute().parent / value)
    return config


def save(config: Config, path: Path) -> None:
    fields = msgspec.to_builtins(config, enc_hook=str)
    path.write_text(tomli_w.dumps({name: value for name, value in fields.items() if value is not None}), "utf-8")
    disk.sync(path)
    disk.sync_upwards(path.parent)


class BadAddress(BadInput, OSError):
    """Where one has been saved already, those who dial it take it for a server that is out of reach."""


def _is_host(name: str) -> bool:
    try:
        return bool(re.fullmatch(rb"[\w.:%-]+", name.encode("idna")))  # As the resolver will encode it.
    except UnicodeError:
        return False


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not _is_host(host := host.strip("[]")) or not port.isdecimal() or int(port) > 65535:
        raise BadAddress(f"{address!r} is not HOST:PORT")
    return host, int(port)
