"""What `rollcall init` writes, and the folders that `rollcall enroll` adds.

SITE/authority/       the keys, the changes of members and the clients' certificates: keep it off the replicas
SITE/replica-N/       server.toml, credentials/ and data/: move it to that replica's machine
SITE/clients/ROLE/    client.toml and credentials/; for `operate` also operator.key
"""

import itertools
import re
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec

from rollcall.common import config, disk
from rollcall.common.config import AgentConfig, ClientConfig, GatewayConfig, Peer, ServerConfig, split_address
from rollcall.common.net import issued, lasting_documents, pki, succession
from rollcall.common.net.directory import Directory, Service
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import BadInput
from rollcall.model.replicas import BASE_PORT, join_address
from rollcall.model.replicas import Addresses as Addresses
from rollcall.model.signed import Signed

CLIENT_ROLES = ("read", "provision", "operate")
LOOPBACK = "127.0.0.1"
_DNS_NAME = re.compile(r"(?=.{1,253}$)[\w-]{1,63}(\.[\w-]{1,63})*", re.ASCII)


class _Record(msgspec.Struct, frozen=True):
    format: Literal[1]
    cluster: str
    replicas: list[Addresses]
    dns_name: str = ""


def place(hosts: Sequence[str], port: int = BASE_PORT) -> list[Addresses]:
    """Addresses for one replica on each host. Replicas that share a host get ports ten apart."""
    own = [Addresses.on(host, port + 10 * hosts[:n].count(host)) for n, host in enumerate(hosts)]
    return [_with_local_health(each, port + 10 * n) for n, each in enumerate(own)]


def _with_local_health(own: Addresses, port: int) -> Addresses:
    """The health port asks for no certificate, so it stays on loopback, where hosts may turn out to be one machine."""
    local = own if own.host.startswith("127.") else Addresses.on(LOOPBACK, port)
    return msgspec.structs.replace(own, health=local.health)


@dataclass(frozen=True)
class Site:
    """A cluster as its operator holds it. Each `write_` method returns the path of the config file that it wrote."""

    directory: Path
    authority: pki.Authority
    cluster: str
    replicas: list[Addresses]  # Those that `init` made.
    dns_name: str = ""  # The operator keeps it pointing at the replicas, for whoever is away while they all move.

    @cached_property
    def changes(self) -> Directory:
        return Directory(self.directory / "authority", self.authority.operator_key.public_key())

    @cached_property
    def revocations(self) -> list[Signed]:
        """Those that the site's own clients have heard of, and the word on which signing keys have ended."""
        folders = sorted(self.directory.glob("clients/*/credentials"))
        heard = [each for folder in folders for each in Revocations(folder).documents]
        return list(dict.fromkeys(heard + succession.latest(self.directory / "authority")))

    def _issue(self, folder: Path, role: str, name: str, days: float = pki.CERTIFICATE_DAYS) -> None:
        self.authority.issue(folder / "credentials", role, name, days=days)
        Revocations(folder / "credentials").learn(self.revocations, checked=True)

    @property
    def everyone(self) -> dict[int, Addresses]:
        """By number, with the replicas that were removed."""
        return self.changes.removed | dict(enumerate(self.replicas)) | self.changes.admitted

    @property
    def members(self) -> dict[int, Addresses]:
        return {number: each for number, each in sorted(self.everyone.items()) if number not in self.changes.removed}

    def _addresses(self, service: Service) -> list[str]:
        """Returns each member's, and then the site's name with the first one's port."""
        found = list(filter(None, (getattr(each, service) for each in self.members.values())))
        return found + [join_address(self.dns_name, split_address(first)[1]) for first in found[:1] if self.dns_name]

    def place(self, host: str, number: int, port: int | None, others: Iterable[Addresses]) -> Addresses:
        """For a new replica. Without a port, it gets ten that no replica on its host has had."""
        taken = {address for each in others for address in msgspec.structs.astuple(each)}
        base = split_address(self.replicas[0].api)[1]
        if port is None:
            taken |= {each.api for each in self.everyone.values()}
            port = next(free for free in itertools.count(base, 10) if join_address(host, free) not in taken)
        own = _with_local_health(Addresses.on(host, port), base + 10 * number)
        if clash := taken.intersection(msgspec.structs.astuple(own)):
            next_step = "For a new machine at a replica's own address, use `rollcall enroll replica`."
            raise BadInput(f"a replica has the address {min(clash)}", next_step=next_step)
        return own

    @classmethod
    def load(cls, directory: Path) -> "Site":
        path = directory / "authority" / "site.json"
        try:
            record = msgspec.json.decode(path.read_bytes(), type=_Record)
        except (OSError, msgspec.DecodeError) as error:
            raise BadInput(f"cannot use {path}: {error}", next_step="Name the folder that `init` wrote.") from error
        return cls(directory, pki.Authority.load(path.parent), record.cluster, record.replicas, record.dns_name)

    def server_config(self, replica: int) -> Path:
        return self.directory / f"replica-{replica}" / "server.toml"

    def client_config(self, role: str = "operate") -> Path:
        return self.directory / "clients" / role / "client.toml"

    def write_replica(self, folder: Path, replica: int, gateways: int = 2, bind: str = "") -> Path:
        """Config and credentials, but no log: started like this, the replica rejoins as a replacement."""
        from rollcall.replica.log import site_members

        own = self.members[replica]
        credentials = folder / "credentials"
        names = {split_address(own.api)[0], "localhost", self.dns_name} - {""}
        self.authority.issue(credentials, "replica", str(replica), hosts=names)
        if replica >= len(self.replicas):  # Its own admission tells it that its number is no slip of the pen.
            Directory(credentials).learn(self.changes.admission_of(replica), checked=True)
        site_members.write(credentials, self.changes.documents)
        lasting_documents.note_succession(credentials, succession.latest(self.directory / "authority"))
        if own.enroll:
            self.authority.agents.save(credentials, "agents")
        listen: dict[str, Any] = {
            f"listen_{name}": join_address(bind, split_address(address)[1]) if bind and address else address
            for name, address in msgspec.structs.asdict(own).items()
        }
        listen["listen_health"] = own.health
        peers = [Peer(log=peer.log, store=peer.store) for peer in self.replicas]
        return _save(ServerConfig(replica=replica, peers=peers, gateways=gateways, **listen), folder / "server.toml")

    def write_gateway(
        self, folder: Path, name: str, listen_agents: str, stores: Sequence[str] = (), processes: int = 2
    ) -> Path:
        split_address(listen_agents)
        self._issue(folder, "gateway", name)
        stores = list(stores) or self._addresses("store")
        gateway = GatewayConfig(stores=stores, listen_agents=listen_agents, processes=processes)
        return _save(gateway, folder / "gateway.toml")

    def write_agent(
        self, folder: Path, host: str, gateways: Sequence[str] = (), machine: Mapping[str, Any] | None = None
    ) -> Path:
        agent = AgentConfig(host=host, gateways=self.agent_gateways(gateways), machine=dict(machine or {}))
        self._issue(folder, "agent", host)
        pki.note_enrolment(folder / "credentials", time.time())
        return _save(agent, folder / "agent.toml")

    def agent_gateways(self, named: Sequence[str]) -> list[str]:
        for address in named:
            split_address(address)
        return list(named) or self._addresses("agents")

    def write_client(
        self, folder: Path, role: str, name: str, *, signs: bool = False, days: float = pki.CERTIFICATE_DAYS
    ) -> Path:
        """With `signs`, the client gets a copy of the operator's key."""
        self._issue(folder, role, name, days)
        issued.Record(self.directory / "authority").add(folder / "credentials")
        client = ClientConfig(servers=self._addresses("api"))
        if signs:
            client.operator_key = Path("operator.key")
            pki.write_private(folder / client.operator_key, pki.key_pem(self.authority.operator_key))
        return _save(client, folder / "client.toml")


def _save(value: config.Config, path: Path) -> Path:
    pki.sync_keys(path.parent / value.credentials)
    pki.sync_keys(path.parent)
    config.save(value, path)
    return path


def cluster_of(credentials: Path) -> str:
    """The id that `init` put in the authority's name."""
    return pki.load_certificate(credentials / "ca.pem").subject.rfc4514_string().split()[1]


def require_empty(folder: Path) -> None:
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise BadInput(f"{folder} is not an empty folder. Nothing was changed.", next_step="Name a new folder.")


def init(
    directory: Path, replicas: Sequence[Addresses] = (), *, gateways: int = 2, bind: str = "", dns_name: str = ""
) -> Site:
    """Create a cluster; by default three replicas on loopback. `bind` is a host to listen on instead of their own."""
    from rollcall.replica.log import admin  # Few commands need the log's code.

    replicas = list(replicas) or place([LOOPBACK] * 3)
    for replica in replicas:
        for address in filter(None, msgspec.structs.astuple(replica)):
            split_address(address)
    if dns_name and not _DNS_NAME.fullmatch(dns_name):
        raise BadInput(f"{dns_name[:100]!r} is no DNS name", next_step="Give it with no port, as in store.example.net.")
    require_empty(directory)
    cluster = secrets.token_hex(8)
    site = Site(directory, pki.Authority.create(f"rollcall {cluster}"), cluster, replicas, dns_name)
    site.authority.save(directory / "authority")
    (directory / "authority" / "site.json").write_bytes(msgspec.json.encode(_Record(1, cluster, replicas, dns_name)))
    disk.sync(directory / "authority" / "site.json")
    disk.sync(directory / "authority")
    for number in range(len(replicas)):
        data = site.write_replica(site.server_config(number).parent, number, gateways, bind).parent / "data"
        data.mkdir(mode=0o700)
        admin.create(data, number, len(replicas), cluster)
        disk.sync(data.parent)
    for role in CLIENT_ROLES:
        name = {"read": "reader", "provision": "provisioner", "operate": "operator"}[role]
        site.write_client(site.client_config(role).parent, role, name, signs=role == "operate")
    return site
