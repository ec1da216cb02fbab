"""Where a replica is reached, and the cluster's members as the API shows them."""

from typing import Literal

import msgspec

BASE_PORT = 7400


def join_address(host: str, port: int | str) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Addresses(msgspec.Struct, frozen=True, kw_only=True):
    """Where one replica is reached, each as HOST:PORT. An empty one is turned off."""

    api: str
    agents: str
    log: str
    store: str
    enroll: str = ""
    health: str = ""

    @property
    def host(self) -> str:
        return self.log.rpartition(":")[0].strip("[]")

    @classmethod
    def on(cls, host: str, port: int = BASE_PORT) -> "Addresses":
        """Six ports in a row, in the order of the fields."""
        return cls(**{name: join_address(host, port + n) for n, name in enumerate(cls.__struct_fields__)})


class MemberView(msgspec.Struct, frozen=True, kw_only=True):
    replica: int
    role: Literal["voter", "learner", "spare"]  # A learner is on its way to a vote, or out.
    becomes: Literal["", "voter", "spare", "removed"]  # What the change under way will make of it.
    health: Literal["working", "unready", "silent"]  # As in `ReplicaView`.
    zone: str
    addresses: Addresses | None  # None for the replicas that `init` made. Each server.toml has theirs.


class Members(msgspec.Struct, frozen=True, kw_only=True):
    configuration: int  # Counts the steps of all changes so far.
    members: list[MemberView]
    removed: list[int]  # These numbers are never used again.
    waiting_for: str  # Empty unless a change is under way.
