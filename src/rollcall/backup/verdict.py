"""What `rollcall verify` found, signed by the operator. A hand-back releases no daemon without it."""

from collections.abc import Collection
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rollcall.database.applied import Stamp
from rollcall.model import signed
from rollcall.model.errors import BadInput, Refused

VERDICT = "verdict.json"
_MAX_BYTES = 1 << 30


class Firewalls(msgspec.Struct):
    """What the hand-back's watch cannot see for itself of the firewalls that neutron's agents will build."""

    lagging: set[str] = set()  # Ports whose flows will rightly change, as those on a host that was isolated.
    members: set[str] = set()  # Addresses that must stay in their groups, although no host has a guest with them.


class Verdict(msgspec.Struct, frozen=True, tag="verdict/1"):
    generation: int
    sha256: str  # Of the repair that was tried.
    locked: list[str]  # The VMs that differ, besides those that the repair locks, each with how.
    accepted: list[str]
    waiting: dict[str, list[str]]  # The other differences, each with the hosts whose daemons would act on it.
    index: int = 0  # The log position of the export that the repair was written from.
    stamp: Stamp | None = None  # 0.5.0 left none.
    verified_at: int = 0  # The log position of the export that the repaired databases were compared with.
    firewalls: Firewalls | None = None  # 0.6.0 left none.

    @property
    def is_openstacks(self) -> bool:
        """Whether it is of OpenStack's repair, and not of a map's."""
        return not self.stamp or self.stamp == Stamp(self.stamp.database, self.stamp.name)

    @property
    def matched_at(self) -> int:
        """The log position until which the repair is known to match the machines."""
        return self.verified_at or self.index

    @property
    def held(self) -> dict[str, list[str]]:
        """The same, by host."""
        held: dict[str, list[str]] = {}
        for line, hosts in self.waiting.items():
            for host in hosts:
                held.setdefault(host, []).append(line)
        return held

    def accepting(self, lines: Collection[str]) -> "Verdict":
        accepted = [*self.accepted, *(line for line in self.waiting if line in lines)]
        waiting = {line: hosts for line, hosts in self.waiting.items() if line not in lines}
        return msgspec.structs.replace(self, accepted=accepted, waiting=waiting)

    def signed_with(self, key: Ed25519PrivateKey) -> str:
        return msgspec.json.encode(signed.sign(self, key)).decode()


def require_current(repair: Path, index: int, acted: int) -> None:
    """OpenStack would give out again what was granted after the repair's export, and undo a later step."""
    if acted > index:
        raise Refused(
            f"Rollcall has granted or changed something since the repair in {repair} was written",
            code="not-verified",
            next_step="Keep OpenStack's APIs stopped. Write the repair again with --verify, and apply that one.",
        )


def read_verdict(repair: Path, key: Ed25519PublicKey) -> Verdict:
    path = repair / VERDICT
    try:
        if path.stat().st_size > _MAX_BYTES:
            raise BadInput(f"{path} is too large to be a verdict")
        return signed.verify(msgspec.json.decode(path.read_bytes(), type=signed.Signed), Verdict, key)
    except FileNotFoundError:
        next_step = "Run `rollcall verify` on it, with its --dump."
        raise Refused(f"the repair in {repair} is not verified", code="not-verified", next_step=next_step) from None
    except (OSError, msgspec.DecodeError) as error:
        raise BadInput(f"cannot read {path}: {error}") from error
